package io.bordermine.cli.cluster;

import static io.bordermine.core.Validation.checkArgument;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The input of {@code cluster init}.
 *
 * @param sites the hosts of each site: the primary, the replica and then the spares
 */
record HostList(
    List<String> coordinators, List<String> aggregators, Map<String, List<String>> sites) {
  static final String SYNTAX =
      "'coordinator HOST...', 'aggregator HOST...' or 'site ID PRIMARY REPLICA [SPARE...]'";
  private static final Pattern FIELD = Pattern.compile("[^\\s,;\"\\uFEFF]+");

  static HostList readFile(Path file) throws IOException {
    var hosts = new HostList(new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>());
    List<String> lines = Files.readAllLines(file);
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "");
      List<String> fields = FIELD.matcher(line).results().map(MatchResult::group).toList();
      try {
        if (!fields.isEmpty()) {
          hosts.addEntry(fields);
        }
      } catch (BordermineException e) {
        throw Validation.createError(file + ", line " + (index + 1) + ": " + e.getMessage());
      }
    }
    checkArgument(!hosts.sites.isEmpty(), file + " has no site; expected lines " + SYNTAX);
    return hosts;
  }

  private void addEntry(List<String> fields) {
    String role = fields.getFirst().toLowerCase(Locale.ROOT);
    if (role.equals("coordinator") && fields.size() >= 2) {
      coordinators.addAll(parseHosts(fields, 1));
    } else if (role.equals("aggregator") && fields.size() >= 2) {
      aggregators.addAll(parseHosts(fields, 1));
    } else if (role.equals("site") && fields.size() >= 4) {
      String site = fields.get(1);
      Validation.checkIdentifier("site id", site);
      checkArgument(
          sites.put(site, parseHosts(fields, 2)) == null, "site " + site + " is repeated");
    } else {
      throw Validation.createError("expected " + SYNTAX + ", got " + fields);
    }
  }

  private static List<String> parseHosts(List<String> fields, int firstIndex) {
    return fields.stream().skip(firstIndex).map(HostList::parseHost).toList();
  }

  private static String parseHost(String text) {
    String host = text.toLowerCase(Locale.ROOT);
    try {
      String parsed = new URI("https", null, host, 1, null, null, null).getHost();
      if (host.equals(parsed) || ("[" + host + "]").equals(parsed)) {
        return parsed;
      }
    } catch (URISyntaxException malformed) {
      // Reported below.
    }
    throw Validation.createError("host is '" + text + "', expected a DNS name or an IP address");
  }
}
