package io.bordermine.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.RaftGroupFixture.Member;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RaftDirectorySyncTest {
  private static boolean wasSynced(List<RecordedEvent> syncs, Path path, Instant earliestTime) {
    return syncs.stream()
        .filter(sync -> path.toString().equals(sync.getString("path")))
        .anyMatch(sync -> sync.getStartTime().isAfter(earliestTime));
  }

  @Test
  void everyDirectoryAboveASegmentIsSynced(@TempDir Path directory) throws Exception {
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      recording.start();
      List<Member> members;
      try (var group = new RaftGroupFixture(directory, 3)) {
        group.waitUntilReady();
        members = group.members;
        recording.stop();
      }
      Path file = directory.resolve("events.jfr");
      recording.dump(file);
      List<RecordedEvent> events = RecordingFile.readAllEvents(file);
      List<RecordedEvent> syncs =
          events.stream()
              .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
              .toList();
      for (Member member : members) {
        Path logDirectory = member.createSettings().getLogDirectory();
        String segment = logDirectory.resolve("log_inprogress_0").toString();
        Instant firstWriteTime =
            events.stream()
                .filter(event -> segment.equals(event.getString("path")))
                .map(RecordedEvent::getStartTime)
                .min(Instant::compareTo)
                .orElseThrow();
        assertTrue(wasSynced(syncs, logDirectory, firstWriteTime), segment);
        for (Path path = logDirectory; !path.equals(directory); path = path.resolveSibling("")) {
          assertTrue(wasSynced(syncs, path, Instant.MIN), path.toString());
        }
      }
    }
  }
}
