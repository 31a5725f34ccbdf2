package io.bordermine.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.Release;
import io.bordermine.systemtests.Commands;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * A build with the next version, whose messages between the nodes of a site and whose epoch files
 * start with a field that this release cannot parse. That build calls the public methods.
 */
public final class NextRelease {
  static final String NAME = "next";
  static final int VERSION =
      Release.CURRENT.version() + (Release.CURRENT.name().equals(NAME) ? 0 : 1);
  static final String LOG_LINE = "received a message of the next version";

  /** No Protocol Buffers message starts with the tag 0, and no stored epoch has the length 1. */
  static final String FIELD = "\1\0written by the next release";

  private static final String REPLICATION = "site/src/main/java/io/bordermine/site/replication/";

  private static volatile @Nullable Network network;

  private static final AtomicBoolean MESSAGE_LOGGED = new AtomicBoolean();

  private NextRelease() {}

  /** Compiles the changed classes into {@code directory}, and returns the build's class path. */
  static String compileBuild(Path directory) throws IOException {
    String classPath = System.getProperty("java.class.path");
    String self = NextRelease.class.getName();
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
    arguments.addAll(
        List.of(
            patchSource(
                directory,
                "runtime/src/main/java/io/bordermine/runtime/Release.java",
                "new Release\\(\".*\", \\d+\\)",
                "new Release(\"" + NAME + "\", " + VERSION + ")"),
            patchSource(
                directory,
                REPLICATION + "PeerChannel.java",
                "([\\w.]*connection)\\.send\\(",
                self + ".sendMessage($1, ",
                "parseFrom\\(bytes\\)",
                "parseFrom(" + self + ".decodeMessage(connection, bytes))"),
            patchSource(
                directory,
                REPLICATION + "ReadConfirmations.java",
                "connection\\.send\\(",
                self + ".sendMessage(connection, "),
            patchSource(
                directory,
                REPLICATION + "EpochDriver.java",
                "files = new EpochFiles",
                self + ".setNetwork(copy.runtime().network()); $0"),
            patchSource(
                directory,
                REPLICATION + "EpochFiles.java",
                "output\\.toByteArray\\(\\)",
                self + ".encodeSlot($0)",
                "new ByteArrayInputStream\\(content\\)",
                "new ByteArrayInputStream(" + self + ".removeField(content))")));
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new)));
    return directory + File.pathSeparator + classPath;
  }

  /** {@code edits} alternates between a pattern and its replacement. */
  private static String patchSource(Path directory, String path, String... edits)
      throws IOException {
    Path original = Commands.ROOT.resolve(path);
    String source = Files.readString(original);
    for (int index = 0; index < edits.length; index += 2) {
      String patched = source.replaceAll(edits[index], edits[index + 1]);
      assertTrue(!patched.equals(source), path + " has no " + edits[index]);
      source = patched;
    }
    return Files.writeString(directory.resolve(original.getFileName()), source).toString();
  }

  public static void setNetwork(Network processNetwork) {
    network = processNetwork;
  }

  public static void sendMessage(Connection connection, byte[] message) {
    // The empty message precedes the handshake.
    connection.send(
        connection.getVersion() == VERSION && message.length > 0 ? addField(message) : message);
  }

  public static byte[] decodeMessage(Connection connection, byte[] message) {
    if (connection.getVersion() < VERSION || message.length == 0) {
      return message;
    }
    assertTrue(hasField(message), "a message of version " + VERSION + " lacks the new field");
    if (!MESSAGE_LOGGED.getAndSet(true)) {
      System.out.println(LOG_LINE);
    }
    return removeField(message);
  }

  public static byte[] encodeSlot(byte[] content) {
    return requireNonNull(network).getClusterVersion() == VERSION ? addField(content) : content;
  }

  public static byte[] removeField(byte[] bytes) {
    return hasField(bytes) ? Arrays.copyOfRange(bytes, FIELD.length(), bytes.length) : bytes;
  }

  private static byte[] addField(byte[] bytes) {
    byte[] result = Arrays.copyOf(FIELD.getBytes(UTF_8), FIELD.length() + bytes.length);
    System.arraycopy(bytes, 0, result, FIELD.length(), bytes.length);
    return result;
  }

  private static boolean hasField(byte[] bytes) {
    return Arrays.equals(FIELD.getBytes(UTF_8), Arrays.copyOf(bytes, FIELD.length()));
  }
}
