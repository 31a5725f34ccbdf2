package io.bordermine.formats.validation;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Records what parsing discards of the lines of a stream: empty lines, indentation, quotes, padding
 * and line ends. A line is known by a hash of its letters and digits.
 */
public final class LineLayouts extends InputStream {
  private static final int MAX_RECORDED_COUNT = 1000;
  private static final int MIN_LINE_COUNT = 20;
  private static final List<String> FEATURE_NAMES =
      List.of("empty lines", "indentation", "quotes", "padding", "trailing space", "line end");

  private final InputStream source;
  private final char separator;

  /** For each feature, the lines that lack it and then those that have it. */
  private final List<LineGroup> groups = new ArrayList<>();

  private long lineCount;
  private Line current = new Line();
  private Line previous = new Line();
  private boolean followsEmptyLine;
  private byte lastByte = '\n';

  /** The hashes of the first lines that have one layout. */
  static final class LineGroup {
    final String featureName;
    final LongList hashes = new LongArrayList();
    private final boolean hasFeature;
    private long lineCount;

    LineGroup(String featureName, boolean hasFeature) {
      this.hasFeature = hasFeature;
      this.featureName = featureName;
    }
  }

  private static final class Line {
    long hash;
    int separatorCount;
    boolean besideEmptyLine;
    boolean indented;
    boolean quoted;
    boolean changesWidth;
    boolean endsWithSpace;
    boolean endsWithReturn;
  }

  public LineLayouts(InputStream source, char separator) {
    this.source = source;
    this.separator = separator;
    FEATURE_NAMES.forEach(
        name -> groups.addAll(List.of(new LineGroup(name, false), new LineGroup(name, true))));
  }

  /** Continues the hash of a line, which starts at 0. */
  static long addToHash(long hash, byte character) {
    int letter = character | 0x20;
    return character < 0
            || (letter >= 'a' && letter <= 'z')
            || (character >= '0' && character <= '9')
        ? (hash + character) * 0x9E3779B97F4A7C15L
        : hash;
  }

  /** Returns the layouts of at most a tenth of the lines. The stream must have been read whole. */
  Stream<LineGroup> findRareLayouts() {
    if (current.hash != 0) {
      // The last line has no line end.
      current.endsWithReturn = previous.endsWithReturn;
      endLine();
    }
    recordPreviousLine();
    // A rare name may need quotes or end with a space, and two short lines may have one width by
    // chance.
    return groups.stream()
        .filter(group ->
            !group.featureName.matches(group.hasFeature ? "quotes|trailing space" : "padding"))
        .filter(group -> lineCount >= MIN_LINE_COUNT && 10 * group.lineCount <= lineCount);
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return readNBytes(target, 0, 1) == 0 ? -1 : target[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = source.read(target, offset, length);
    for (int index = offset; index < offset + count; index++) {
      byte character = target[index];
      if (character == '\r' || (character == '\n' && lastByte != '\r')) {
        current.endsWithReturn = character == '\r';
        endLine();
      } else {
        current.indented |= current.hash == 0 && (character == ' ' || character == '\t');
        current.quoted |= character == '"';
        current.separatorCount += character == separator ? 1 : 0;
        current.hash = addToHash(current.hash, character);
      }
      lastByte = character;
    }
    return count;
  }

  private void endLine() {
    if (current.hash == 0) {
      followsEmptyLine = previous.hash != 0;
    } else {
      current.endsWithSpace = lastByte == ' ';
      current.besideEmptyLine = followsEmptyLine;
      previous.besideEmptyLine |= followsEmptyLine;
      followsEmptyLine = false;
      current.changesWidth =
          previous.hash != 0 && current.separatorCount != previous.separatorCount;
      previous.changesWidth |= lineCount == 0 && current.changesWidth;
      recordPreviousLine();
      previous = current;
    }
    current = new Line();
  }

  private void recordPreviousLine() {
    if (previous.hash == 0) {
      return;
    }
    lineCount++;
    boolean[] features = {
      previous.besideEmptyLine,
      previous.indented,
      previous.quoted,
      previous.changesWidth,
      previous.endsWithSpace,
      previous.endsWithReturn
    };
    for (int feature = 0; feature < features.length; feature++) {
      LineGroup group = groups.get(2 * feature + (features[feature] ? 1 : 0));
      if (group.lineCount++ < MAX_RECORDED_COUNT) {
        group.hashes.add(previous.hash);
      }
    }
  }
}
