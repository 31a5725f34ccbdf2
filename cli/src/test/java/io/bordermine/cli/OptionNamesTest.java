package io.bordermine.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.cli.options.OptionNames;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OptionNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kind 'maximal' requires minSupport or minCount | --kind 'maximal' requires --min-support or --min-count
          minCount 9 (minSupport 2%) would fit | --min-count 9 (--min-support 2%) would fit
          topK is '$1 topK '; see maxAntecedentLength | --top-k is '$1 topK '; see --max-antecedent-length
          within timeoutMs 1500; waiting | within --timeout-seconds 1.5; waiting
          within timeoutMs 300000 | within --timeout-seconds 300
          topK.csv: data/minCount is of another kind | topK.csv: data/minCount is of another kind
          """)
  void replacesFieldsButNotValuesOrPaths(String message, String expected) {
    assertEquals(expected, OptionNames.replaceFields(message));
  }
}
