package io.bordermine.cli.workload;

import static java.util.Objects.requireNonNullElse;

import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.workload.replay.Scenario;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define a scenario. A scale supplies the defaults of the others. */
final class ScenarioOptions {
  enum Scale {
    SMALL(16, 1_000_000, 600, 60),
    MEDIUM(600, 20_000_000, 60, 120),
    FULL(600, 4_500_000_000L, 10, 120);

    private final int siteCount;
    private final long basketCount;
    private final double compression;
    private final double durationSeconds;

    Scale(int siteCount, long basketCount, double compression, double durationSeconds) {
      this.siteCount = siteCount;
      this.basketCount = basketCount;
      this.compression = compression;
      this.durationSeconds = durationSeconds;
    }
  }

  enum AllowLag {
    NONE,
    SLOW,
    UNREACHABLE
  }

  /** With this many median think times in a run, 40 analysts send a little over 1,000 queries. */
  private static final int THINK_TIMES_PER_RUN = 40;

  private static final double LAUNCH_COMPRESSION = 150;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "ordinary (default), sale, growth, rollout or faults; or, on the local data model, day, steady, expiry, launch, lowering, peak, failover, scopes, tags or limits.")
  private Scenario.Workload workload = Scenario.Workload.ORDINARY;

  @Option(
      names = "--scale",
      paramLabel = "NAME",
      description = "small (default; 16 sites, 1M baskets), medium (600, 20M) or full (600, 4.5B).")
  private Scale scale = Scale.SMALL;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the data and the analysts. Default: 1.")
  private long seed = 1;

  @Option(names = "--sites", paramLabel = "N", description = "Sites of the whole cluster.")
  private @Nullable Integer siteCount;

  @Option(
      names = "--baskets",
      paramLabel = "N",
      description = "Baskets in the window of all sites together.")
  private @Nullable Long basketCount;

  @Option(
      names = "--compression",
      paramLabel = "FACTOR",
      description =
          "Speed of the basket traffic. Default by scale: 600, 60 or 10; 150 for day, launch and limits.")
  private @Nullable Double compression;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "Length of the timed part. Default: 60 at small scale, else 120; 576 for day and limits, 105 for expiry, 30 for lowering.")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--idle",
      paramLabel = "SECONDS",
      description = "Pause between the initial queries and the timed part. Default: 0.")
  private double idleSeconds;

  @Option(
      names = "--analysts",
      paramLabel = "N",
      description = "Number of analysts. Default: 40; 400 for peak.")
  private @Nullable Integer analystCount;

  @Option(
      names = "--think-time",
      paramLabel = "SECONDS",
      description = "Median pause between queries. Default: 1.5 at small scale, else 3.")
  private @Nullable Double thinkSeconds;

  @Option(
      names = "--queries",
      paramLabel = "N",
      description =
          "Extend the run until this many warm queries were sent. Default: 1000; 5000 for day; 0 for lowering or with --duration.")
  private @Nullable Integer minQueryCount;

  @Option(
      names = "--lowest-support",
      paramLabel = "S",
      description = "The lowest threshold of any query. Default: 0.005%%.")
  private String lowestSupport = "0.005%";

  @Option(
      names = "--allow-lag",
      paramLabel = "SITES",
      description =
          "none, slow or unreachable. Default: none for ordinary, sale, growth and rollout, else slow.")
  private @Nullable AllowLag allowLag;

  @Option(
      names = "--query-timeout",
      paramLabel = "SECONDS",
      description = "The timeout of each query. Default: 300.")
  private int queryTimeoutSeconds = Scenario.DEFAULT_QUERY_TIMEOUT_SECONDS;

  @Option(
      names = "--settle",
      paramLabel = "SECONDS",
      description =
          "Count-ahead has ended once the tiers are unchanged for this long. Default: 20.")
  private double settleSeconds = 20;

  @Option(
      names = "--outage",
      description =
          "Stop 1%% of the sites for the timed part of steady, expiry, launch, lowering, peak or scopes.")
  private boolean outage;

  @Option(
      names = "--no-faults",
      description = "Stop no process and add no site in day, failover or limits.")
  private boolean noFaults;

  @Option(
      names = "--first-date",
      paramLabel = "DATE",
      description = "The first day of the history of the local data model. Default: 2020-01-01.")
  private LocalDate firstDate = Scenario.DEFAULT_FIRST_DATE;

  @Option(
      names = "--automatic-expiry",
      description =
          "Leave the nightly expiry to a cluster with --window-days 90, and wait for midnight UTC.")
  private boolean automaticExpiry;

  Scenario createScenario() {
    boolean ownFaults = workload.hasOwnFaults();
    Validation.checkArgument(
        !outage || (workload.hasTargets() && !ownFaults),
        "--outage needs the workload steady, expiry, launch, lowering, peak or scopes");
    boolean launch =
        workload == Scenario.Workload.DAY
            || workload == Scenario.Workload.LAUNCH
            || workload == Scenario.Workload.LIMITS;
    AllowLag defaultLag =
        workload.hasTargets() || workload == Scenario.Workload.FAULTS
            ? AllowLag.SLOW
            : AllowLag.NONE;
    return new Scenario(
        workload,
        seed,
        checkMinimum("--sites", requireNonNullElse(siteCount, scale.siteCount), 1),
        checkMinimum("--baskets", requireNonNullElse(basketCount, scale.basketCount), 0),
        checkMinimum(
            "--compression",
            requireNonNullElse(compression, launch ? LAUNCH_COMPRESSION : scale.compression),
            1),
        checkMinimum("--idle", idleSeconds, 0),
        checkMinimum("--duration", requireNonNullElse(durationSeconds, getDefaultSeconds()), 0),
        checkMinimum(
            "--analysts",
            requireNonNullElse(analystCount, workload == Scenario.Workload.PEAK ? 400 : 40),
            0),
        checkMinimum(
            "--think-time",
            requireNonNullElse(thinkSeconds, scale.durationSeconds / THINK_TIMES_PER_RUN),
            0),
        requireNonNullElse(minQueryCount, durationSeconds == null ? getDefaultQueryCount() : 0),
        Threshold.parseSupport(lowestSupport).fraction().stripTrailingZeros(),
        requireNonNullElse(allowLag, defaultLag).name().toLowerCase(Locale.ROOT),
        checkMinimum("--query-timeout", queryTimeoutSeconds, 1),
        checkMinimum("--settle", settleSeconds, 0),
        outage || (ownFaults && !noFaults),
        firstDate,
        automaticExpiry);
  }

  private double getDefaultSeconds() {
    return switch (workload) {
      case DAY, LIMITS -> Duration.ofDays(1).toSeconds() / LAUNCH_COMPRESSION;
      case EXPIRY -> 105;
      case LOWERING -> 30;
      default -> scale.durationSeconds;
    };
  }

  private int getDefaultQueryCount() {
    return switch (workload) {
      case DAY -> 5_000;
      case LOWERING -> 0;
      default -> 1_000;
    };
  }

  static <T extends Number> T checkMinimum(String option, T value, int minimum) {
    if (!Double.isFinite(value.doubleValue()) || value.doubleValue() < minimum) {
      throw Validation.createError(
          option + " must be a number of at least " + minimum + ", but is " + value);
    }
    return value;
  }
}
