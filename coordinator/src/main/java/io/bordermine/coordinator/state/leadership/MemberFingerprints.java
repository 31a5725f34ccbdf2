package io.bordermine.coordinator.state.leadership;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Tests whether a set of site ids includes another, of which only a fingerprint of constant size is
 * known, because every heartbeat carries it. The fingerprint has the values of the polynomial with
 * a factor {@code x + hash(id)} for each id, at x = 0, 1 and so on, modulo a prime.
 */
final class MemberFingerprints {
  static final int MAX_ADDITIONAL_COUNT = 7;

  private static final int POINT_COUNT = MAX_ADDITIONAL_COUNT + 1;
  private static final long PRIME = Integer.MAX_VALUE;

  private MemberFingerprints() {}

  static List<Integer> computeFingerprint(List<String> sites) {
    long[] values = new long[POINT_COUNT];
    Arrays.fill(values, 1);
    for (String site : sites) {
      var checksum = new CRC32C();
      checksum.update(site.getBytes(UTF_8));
      // No factor is 0, so every value has an inverse.
      long hash = 1 + checksum.getValue() % (PRIME - POINT_COUNT);
      Arrays.setAll(values, x -> values[x] * (x + hash) % PRIME);
    }
    return Arrays.stream(values).mapToObj(Math::toIntExact).toList();
  }

  /**
   * Returns whether {@code sites} are those of {@code fingerprint} and {@code additionalCount}
   * others. Returns false if {@code additionalCount} exceeds {@link #MAX_ADDITIONAL_COUNT}.
   */
  static boolean includesSites(List<String> sites, List<Integer> fingerprint, int additionalCount) {
    if (fingerprint.size() != POINT_COUNT
        || additionalCount < 0
        || additionalCount > MAX_ADDITIONAL_COUNT) {
      return false;
    }
    // The quotient must be a polynomial of degree additionalCount with the leading coefficient 1,
    // which is its divided difference of that order.
    List<Integer> dividends = computeFingerprint(sites);
    long[] differences = new long[additionalCount + 1];
    Arrays.setAll(differences, x -> divideModulo(dividends.get(x), fingerprint.get(x)));
    for (int order = 1; order <= additionalCount; order++) {
      for (int x = 0; x + order <= additionalCount; x++) {
        differences[x] = divideModulo(differences[x + 1] - differences[x], order);
      }
    }
    return differences[0] == 1;
  }

  private static long divideModulo(long dividend, long divisor) {
    BigInteger inverse =
        BigInteger.valueOf(divisor)
            .modPow(BigInteger.valueOf(PRIME - 2), BigInteger.valueOf(PRIME));
    return Math.floorMod(dividend * inverse.longValue(), PRIME);
  }
}
