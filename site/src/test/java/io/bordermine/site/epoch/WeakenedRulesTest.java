package io.bordermine.site.epoch;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles the transitions with one rule weakened, and expects the simulation to find a loss. */
@Tag("slow")
class WeakenedRulesTest {
  private static final String PACKAGE = EpochState.class.getPackageName();
  private static final Path SOURCE_DIRECTORY = Path.of("src/main/java", PACKAGE.replace('.', '/'));
  private static final int MAX_SEED_COUNT = 3000;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one copy changes the members | EpochState | second.filter(peer -> peer.getEpoch().getId() == successor.getId()) | second
          a failover drops a member | Successions | .forEach(successor::addMembers) | .count()
          a survey asks a majority | SurveyPlan | !silentMembers.isEmpty() | 2 * silentMembers.size() >= requiredMembers.size()
          a survey ignores generations | SurveyPlan | .thenComparingLong(NodeState::getGeneration) | .thenComparingLong(state -> -state.getGeneration())
          a survey omits a machine without its successors | SurveyPlan | members.addAll(ended.getSuccessorsList()) | members.addAll(states.stream().map(NodeState::getMember).toList())
          restarted nodes await no coordinator | SurveyPlan | !directives.isReceived() && needsDirective() | false
          a survey passes over a blocked copy with a longer log | SurveyPlan | && partner.getLength() >= getRequiredLength(state, partner) | && true
          a copy with a spare reads alone | EpochState | return needsConfirmation; | return false;
          a surveyed copy keeps serving | EpochState | serving &= !needsConfirmation; | ;
          a copy serves before it has reconciled | EpochState | return serving; | return own.getSurvivor() && Epochs.isInPair(own.getProcessId(), own.getEpoch());
          """)
  void simulationFindsAViolation(
      String name, String className, String original, String replacement, @TempDir Path directory)
      throws IOException, ReflectiveOperationException {
    String source = Files.readString(SOURCE_DIRECTORY.resolve(className + ".java"));
    assertEquals(2, source.split(Pattern.quote(original), -1).length, "pieces around " + original);
    Path file = directory.resolve(className + ".java");
    Files.writeString(file, source.replace(original, replacement));
    String[] arguments = {
      "-proc:none", "-cp", System.getProperty("java.class.path"), file.toString()
    };
    assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments));

    Constructor<?> constructor =
        new PackageLoader(directory)
            .loadClass(EpochScenario.SafetyCheck.class.getName())
            .getConstructor();
    var check = (LongFunction<?>) constructor.newInstance();
    assertTrue(
        LongStream.rangeClosed(1, MAX_SEED_COUNT)
            .parallel()
            .anyMatch(seed -> !"".equals(check.apply(name.contains("blocked") ? -seed : seed))),
        "no violation if " + name);
  }

  /** Loads the package again, and prefers the classes in a directory. */
  private static final class PackageLoader extends ClassLoader {
    private final Path directory;

    PackageLoader(Path directory) {
      super(EpochState.class.getClassLoader());
      this.directory = directory;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      String simpleName = name.substring(name.lastIndexOf('.') + 1);
      if (!name.equals(PACKAGE + "." + simpleName)) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      Path weakened = directory.resolve(simpleName + ".class");
      try (InputStream input =
          Files.exists(weakened)
              ? Files.newInputStream(weakened)
              : requireNonNull(EpochState.class.getResourceAsStream(simpleName + ".class"))) {
        byte[] bytes = input.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }
}
