package io.bordermine.formats.validation;

import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.validation.ItemGrammar.ItemKind;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a file that is unlike the others of its directory or table. A table's header shows that
 * it holds sales, but any text fits the grammar of one basket a line.
 */
public final class MixedFormatCheck {
  private static final Pattern DOCUMENT_NAME =
      Pattern.compile("(?i)(readme|licen[cs]e|manifest|changelog)\\b.*|.*\\.md");

  /** The letters that {@code split} appends, before the extension of a compression. */
  private static final Pattern SPLIT_SUFFIX =
      Pattern.compile("\\.(?!gz$)[a-z]{2}(\\.(gz|zstd?|bz2))?$");

  private static final String ADVICE =
      "; start the name of a file without baskets with _, or pass the files one by one";

  private final Set<Path> namedPaths;
  private final Map<String, Property> firstProperties = new HashMap<>();

  private record Property(Path file, String value) {}

  /** Takes the files and directories that the user named. */
  public MixedFormatCheck(List<Path> namedPaths) {
    this.namedPaths = Set.copyOf(namedPaths);
  }

  public void addTable(Path file) {
    checkEqual("layout", file, "named columns");
  }

  /** Adds a file that has at least one basket, and no column names. */
  public void addBasketFile(InputFile file, @Nullable ItemGrammar grammar) {
    Path path = file.getPath();
    checkEqual("layout", path, "one basket a line");
    if (namedPaths.contains(path)) {
      return;
    }
    if (DOCUMENT_NAME.matcher(String.valueOf(path.getFileName())).matches()) {
      throw new InputException("the file is named like a document" + ADVICE);
    }
    // Rotated and split files end with a number or a date.
    if (!file.getExtension().matches("\\d[\\d_-]*") && !continuesSplitFile(path)) {
      checkEqual("extension", path, "the extension '" + file.getExtension() + "'");
    }
    if (grammar != null && grammar.kind() != ItemKind.CODE) {
      checkEqual("items", path, grammar.kind() == ItemKind.INTEGER ? "integer items" : "words");
    }
  }

  /** Returns whether {@code path} and the first file are named like sales.ab and sales.aa. */
  private boolean continuesSplitFile(Path path) {
    Property first = firstProperties.get("extension");
    return first != null && removeSplitSuffix(first.file).equals(removeSplitSuffix(path));
  }

  private static String removeSplitSuffix(Path file) {
    return SPLIT_SUFFIX.matcher(String.valueOf(file.getFileName())).replaceFirst(".");
  }

  private void checkEqual(String name, Path file, String value) {
    Property first = firstProperties.computeIfAbsent(name, _ -> new Property(file, value));
    if (!first.value.equals(value)) {
      throw new InputException(
          "the file has " + value + ", but " + first.file + " has " + first.value + ADVICE);
    }
  }
}
