import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.ItemsetTable;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;

/** Inserts baskets and prints the frequent itemsets. The argument is the path of cluster.json. */
public final class Example {
  public static void main(String[] arguments) {
    try (var client = BordermineClient.fromClusterFile(Path.of(arguments[0]))) {
      var baskets = RequestBody.ofText("tea jam\ntea jam\ntea\n".getBytes(StandardCharsets.UTF_8));
      for (String site : client.getSites()) {
        client.insertBatch(site, "example-1", null, baskets);
      }
      ItemsetTable table =
          client.queryItemsets(
              Map.of("minSupport", "50%", "allowLag", "none"),
              answer -> System.err.println(answer.status()));
      for (int row = 0; row < table.getRowCount(); row++) {
        System.out.println(table.getItems(row) + " " + table.counts()[row]);
      }
    }
  }
}
