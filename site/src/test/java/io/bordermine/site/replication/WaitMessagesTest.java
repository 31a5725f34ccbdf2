package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteWait;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WaitMessagesTest {
  @ParameterizedTest
  @CsvSource({"7, 7, false", "7, 8, true", "0, 8, false"})
  void reportsAnotherMachineOnlyForAnotherMemberId(
      long awaitedId, long runningId, boolean expected) {
    SiteWait wait =
        SiteWait.newBuilder()
            .setReason(SiteWait.Reason.SILENT_MEMBERS)
            .addMembers(createMember(awaitedId))
            .build();
    String message = WaitMessages.describeWait(wait, "a", List.of(createMember(runningId)));
    assertEquals(expected, message.contains("another machine id"), message);
  }

  private static SiteMember createMember(long id) {
    return SiteMember.newBuilder()
        .setId(id)
        .setNode(NodeEndpoint.newBuilder().setId("a-primary").setHost("127.0.0.1"))
        .build();
  }
}
