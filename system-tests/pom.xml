<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bordermine</groupId>
    <artifactId>bordermine</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>bordermine-system-tests</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.bordermine</groupId>
      <artifactId>bordermine-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.bordermine</groupId>
      <artifactId>bordermine-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
