package io.bordermine.systemtests;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Clock;
import java.time.Duration;
import java.util.Date;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A Java agent that gives a node's process a wrong wall clock, also for its TLS handshakes. */
public record ClockOffsetAgent(Duration offset) implements ClassFileTransformer {
  /** The classes through which certificate checks and the event loop read the wall clock. */
  private static final Set<String> CLOCK_CLASSES =
      Set.of("java/util/Date", "java/time/Clock", "io/bordermine/runtime/system/ThreadEventLoop");

  /** Returns the JVM option for a process that has this class on its class path. */
  static String createJvmOption(Path directory, Duration offset) throws IOException {
    var manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", ClockOffsetAgent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    Path jar = Files.createTempFile(directory, "clock-offset", ".jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return "-javaagent:" + jar + "=" + offset;
  }

  public static void premain(String offset, Instrumentation instrumentation)
      throws UnmodifiableClassException {
    instrumentation.addTransformer(new ClockOffsetAgent(Duration.parse(offset)), true);
    instrumentation.retransformClasses(Date.class, Clock.class);
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    if (name == null || !CLOCK_CLASSES.contains(name)) {
      return null;
    }
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes), ClassTransform.transformingMethodBodies(this::addOffset));
  }

  private void addOffset(CodeBuilder code, CodeElement element) {
    code.with(element);
    if (element instanceof InvokeInstruction call) {
      switch (call.owner().asInternalName() + "." + call.name().stringValue()) {
        case "java/lang/System.currentTimeMillis" -> code.loadConstant(offset.toMillis()).ladd();
        case "jdk/internal/misc/VM.getNanoTimeAdjustment" ->
            code.loadConstant(offset.toNanos()).ladd();
        default -> {}
      }
    }
  }
}
