package io.bordermine.cli.options;

import io.bordermine.core.Validation;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Refuses an argument that would be read as an absent item, although it is none. */
public final class ItemArguments {
  /** In the order of precedence, because the items of a list with commas may have spaces. */
  private static final List<Pattern> SEPARATORS =
      List.of(Pattern.compile("\\s*[,;]\\s*"), Pattern.compile("\\s+"));

  private ItemArguments() {}

  /** Returns the items that {@code argument} would list; empty if it has no separator. */
  public static List<String> splitList(String argument) {
    return SEPARATORS.stream()
        .filter(separator -> separator.matcher(argument).find())
        .limit(1)
        .flatMap(separator -> separator.splitAsStream(argument))
        .filter(part -> !part.isEmpty())
        .distinct()
        .toList();
  }

  /** Fails if {@code argument} is empty, or is no item but a list of items. */
  public static void checkItem(String argument, Predicate<String> isItem) {
    Validation.checkArgument(!argument.isEmpty(), "an item is empty");
    if (isList(argument, isItem)) {
      throw Validation.createError(describeList(argument));
    }
  }

  public static boolean isList(String argument, Predicate<String> isItem) {
    List<String> parts = splitList(argument);
    return !parts.isEmpty() && !isItem.test(argument) && parts.stream().allMatch(isItem);
  }

  /** Returns whether only spaces separate the parts of {@code argument}, as in a product name. */
  public static boolean hasOnlySpaces(String argument) {
    return !SEPARATORS.getFirst().matcher(argument).find();
  }

  public static String describeList(String argument) {
    return "'%s' is not a known item, but each of %s is; pass each as its own argument, and repeat its option"
        .formatted(argument, splitList(argument));
  }
}
