package io.bordermine.cli.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.StorageFailures;
import io.bordermine.runtime.system.FileDisk;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the words in each line of a rejected file, which show the receipts that a copy of
 * it may have. A repair may change the name, format, rows and other columns, but keeps the ids and
 * items. Without a file at {@code path}, the text is unknown and may have any receipt.
 */
public record RejectedText(Path path) {
  private static final int MAX_LINE_LENGTH = 1 << 16;
  private static final int END_MARKER = -1;

  /** ASCII letters, which a repair of the encoding keeps; a word without any; or a number. */
  private static final Pattern WORD =
      Pattern.compile("([a-z]++|(?<!\\p{L})[\\p{L}&&[^a-z]]{2,}+(?![a-z]))|0*(\\d+)");

  /** The start of a word in a non-Latin script that is not UTF-8. */
  private static final Pattern UNDECODED_WORD = Pattern.compile("(?<![A-Za-z\\uFFFD])\\uFFFD{2}");

  private static final Pattern JSON_ESCAPE = Pattern.compile("\\\\u(\\p{XDigit}{4})");

  /** Passes each line to a consumer, or throws {@link InputException} if they are unknown. */
  public interface LineSource {
    void readLines(Consumer<String> consumer);
  }

  /** The hashes of the words of one receipt. */
  public record Receipt(int[] idWords, int[] itemWords) {
    public static Receipt of(String id, String items) {
      return new Receipt(hashWords(id), hashWords(items));
    }
  }

  /** Returns the lines of a file that no parser has accepted. A stray binary file has none. */
  public static LineSource createFileSource(Path file, InputSettings settings) {
    return consumer -> {
      var mayHaveRows = new AtomicBoolean();
      try {
        InputFile.readFile(
            file,
            settings,
            input -> {
              mayHaveRows.set(
                  input.isParquet() || new String(input.getHead(), UTF_8).indexOf(0) < 0);
              readLines(input, settings, consumer);
            });
      } catch (BordermineException e) {
        if (mayHaveRows.get() || e.getCode() != ErrorCode.INVALID_ARGUMENT) {
          throw e;
        }
      }
    };
  }

  private static void readLines(InputFile input, InputSettings settings, Consumer<String> consumer)
      throws IOException {
    if (input.isParquet() || settings.matrix() != null || settings.isStated(ColumnRole.FILL)) {
      throw new InputException("no line has both an id and an item");
    }
    var reader = new BufferedReader(new InputStreamReader(input.getStream(), UTF_8));
    for (String line = readLine(reader); line != null; line = readLine(reader)) {
      if (UNDECODED_WORD.matcher(line).find()) {
        throw new InputException("the words are in an unknown encoding");
      }
      consumer.accept(line);
    }
  }

  private static @Nullable String readLine(Reader reader) throws IOException {
    var line = new StringBuilder();
    for (int character = reader.read(); character >= 0; character = reader.read()) {
      if (character == '\n' || character == '\r') {
        return line.toString();
      } else if (character == 0 || line.length() == MAX_LINE_LENGTH) {
        throw new InputException("the file is no text");
      }
      line.append((char) character);
    }
    return line.isEmpty() ? null : line.toString();
  }

  public void writeLines(LineSource source) throws IOException {
    Path partial = path.resolveSibling("words.tmp");
    try (var output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(partial)))) {
      source.readLines(line -> writeLine(output, line));
      output.writeInt(END_MARKER);
    } catch (BordermineException e) {
      Files.delete(partial);
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      return;
    }
    FileDisk.syncPath(partial);
    Files.move(partial, path, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void writeLine(DataOutputStream output, String line) {
    int[] words = hashWords(line);
    try {
      output.writeInt(words.length);
      for (int word : words) {
        output.writeInt(word);
      }
    } catch (IOException e) {
      throw StorageFailures.createError("write to .bordermine", e);
    }
  }

  private static int[] hashWords(String text) {
    String unescaped =
        JSON_ESCAPE
            .matcher(text)
            .replaceAll(escape ->
                Matcher.quoteReplacement(
                    Character.toString(Integer.parseInt(escape.group(1), 16))));
    IntSet words = new IntOpenHashSet();
    Matcher word = WORD.matcher(CellValues.normalizeItem(unescaped).toLowerCase(Locale.ROOT));
    while (word.find()) {
      String letters = word.group(1);
      words.add((letters == null ? word.group(2) : letters).hashCode());
    }
    return words.toIntArray();
  }

  /**
   * Returns the indexes of the receipts whose items all share a line with their id. An id is
   * represented by its rarest words, because a repair may add a prefix or a till.
   */
  public BitSet findReceipts(List<Receipt> receipts) throws IOException {
    var indexes = new BitSet();
    if (!Files.exists(path)) {
      indexes.set(0, receipts.size());
      return indexes;
    }
    var wordCounts = new Int2IntOpenHashMap();
    receipts.forEach(
        receipt -> Arrays.stream(receipt.idWords).forEach(word -> wordCounts.addTo(word, 1)));
    List<int[]> rarestWords =
        receipts.stream().map(receipt -> selectRarestWords(receipt.idWords, wordCounts)).toList();
    IntSet idWords = new IntOpenHashSet();
    LongSet missingPairs = new LongOpenHashSet();
    for (int index = 0; index < receipts.size(); index++) {
      for (int idWord : rarestWords.get(index)) {
        idWords.add(idWord);
        streamPairs(idWord, receipts.get(index).itemWords).forEach(missingPairs::add);
      }
    }
    removeStoredPairs(idWords, missingPairs);
    for (int index = 0; index < receipts.size(); index++) {
      int[] itemWords = receipts.get(index).itemWords;
      indexes.set(
          index,
          rarestWords.get(index).length == 0
              || Arrays.stream(rarestWords.get(index))
                  .anyMatch(
                      word -> streamPairs(word, itemWords).noneMatch(missingPairs::contains)));
    }
    return indexes;
  }

  private static int[] selectRarestWords(int[] words, Int2IntOpenHashMap wordCounts) {
    int minCount = Arrays.stream(words).map(wordCounts::get).min().orElse(0);
    return Arrays.stream(words).filter(word -> wordCounts.get(word) == minCount).toArray();
  }

  private void removeStoredPairs(IntSet idWords, LongSet pairs) throws IOException {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      for (int count = input.readInt(); count != END_MARKER; count = input.readInt()) {
        int[] words = new int[count];
        for (int index = 0; index < count; index++) {
          words[index] = input.readInt();
        }
        for (int word : words) {
          if (idWords.contains(word)) {
            streamPairs(word, words).forEach(pairs::remove);
          }
        }
      }
    }
  }

  /** Also pairs the id with itself, for items without words. */
  private static LongStream streamPairs(int idWord, int[] words) {
    return IntStream.concat(IntStream.of(idWord), Arrays.stream(words))
        .mapToLong(word -> ((long) idWord << Integer.SIZE) | Integer.toUnsignedLong(word));
  }
}
