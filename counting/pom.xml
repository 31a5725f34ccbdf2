<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bordermine</groupId>
    <artifactId>bordermine</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>bordermine-counting</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.bordermine</groupId>
      <artifactId>bordermine-core</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
  </dependencies>
</project>
