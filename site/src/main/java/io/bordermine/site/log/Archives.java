package io.bordermine.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.files.UnreadableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The abandoned logs in a directory, each named by the prefix {@code archive-N-} of its segments.
 * Nothing rewrites them, so each has a file with the erasures that it had applied.
 */
record Archives(Disk disk) {
  /** Also matches what an operator has renamed or compressed. */
  private static final Pattern PREFIX = Pattern.compile("archive-(\\d+-)?");

  List<String> listPrefixes() throws IOException {
    return disk.listFiles().stream()
        .map(PREFIX::matcher)
        .filter(Matcher::lookingAt)
        .map(Matcher::group)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the prefix for a new archive, whose files have the items of none of the erasures. */
  String startArchive(Set<String> erasureIds) throws IOException {
    List<String> prefixes = listPrefixes();
    String prefix =
        IntStream.iterate(1, number -> number + 1)
            .mapToObj(number -> "archive-" + number + "-")
            .filter(candidate -> !prefixes.contains(candidate))
            .findFirst()
            .orElseThrow();
    StateFile file = getErasureFile(prefix);
    if (erasureIds.isEmpty()) {
      disk.delete(file.name());
    } else {
      file.writeContent(String.join("\n", erasureIds).getBytes(UTF_8));
    }
    return prefix;
  }

  /** Returns the prefixes of the archives that may have the items of one of the erasures. */
  List<String> listUnswept(Set<String> erasureIds) throws IOException {
    List<String> unswept = new ArrayList<>();
    for (String prefix : listPrefixes()) {
      if (!readErasureIds(prefix).containsAll(erasureIds)) {
        unswept.add(prefix);
      }
    }
    return unswept;
  }

  private Set<String> readErasureIds(String prefix) throws IOException {
    try {
      byte[] content = getErasureFile(prefix).readContent();
      return content == null ? Set.of() : Set.copyOf(new String(content, UTF_8).lines().toList());
    } catch (UnreadableException _) {
      return Set.of();
    }
  }

  /** Outside the prefix, so that it is no archive once the segments are deleted. */
  private StateFile getErasureFile(String prefix) {
    return new StateFile(disk, "swept-" + prefix + "erasures");
  }
}
