package io.bordermine.coordinator.state.leadership;

import static io.bordermine.coordinator.state.leadership.MemberFingerprints.MAX_ADDITIONAL_COUNT;
import static io.bordermine.coordinator.state.leadership.MemberFingerprints.computeFingerprint;
import static io.bordermine.coordinator.state.leadership.MemberFingerprints.includesSites;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberFingerprintsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9, 1000})
  void onlyASupersetWithFewAdditionalSitesIsAccepted(int memberCount) {
    List<Integer> fingerprint = computeFingerprint(listSites(0, memberCount));
    for (int additional = -1; additional <= MAX_ADDITIONAL_COUNT + 1; additional++) {
      int siteCount = memberCount + additional;
      assertEquals(
          additional >= 0 && additional <= MAX_ADDITIONAL_COUNT,
          includesSites(listSites(0, siteCount).reversed(), fingerprint, additional),
          "additionalCount " + additional);
      for (int missingCount = 1; missingCount <= 20; missingCount++) {
        assertFalse(includesSites(listSites(missingCount, siteCount), fingerprint, additional));
      }
    }
  }

  private static List<String> listSites(int firstIndex, int count) {
    return IntStream.range(firstIndex, firstIndex + count).mapToObj("store-%d"::formatted).toList();
  }
}
