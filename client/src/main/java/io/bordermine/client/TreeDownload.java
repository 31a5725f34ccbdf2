package io.bordermine.client;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the whole result of one query as a packed tree. While the query waits for late sites,
 * it fetches the large approximate results, so that only the differences follow the last answer.
 * See journal/decisions/packed-trees.md. Confined to the thread of the query.
 *
 * @param <T> what the reader makes of a tree
 */
public final class TreeDownload<T> implements AutoCloseable {
  /** A smaller tree takes under 50 ms on a LAN. */
  private static final long MIN_BASE_ROW_COUNT = 1_000_000;

  /** Without a late site a query ends sooner. Several large bases at once take up to a second. */
  private static final Duration BASE_DELAY = Duration.ofMillis(500);

  /** The first answer, and the two that a coordinator may prepare before sites may lag. */
  private static final int MAX_BASE_COUNT = 3;

  private final BordermineClient client;
  private final Reader<T> reader;
  private final long minBaseRowCount;
  private final long baseStartNanos;
  private final CountDownLatch ended = new CountDownLatch(1);
  private final Semaphore events = new Semaphore(0);
  private volatile String latestResultId = "";
  private volatile String baseResultId = "";
  private @Nullable FutureTask<@Nullable Base<T>> prefetch;

  /** Reads a response, which may refer to {@code base}. */
  @FunctionalInterface
  public interface Reader<T> {
    T readTree(InputStream body, @Nullable T base) throws IOException;
  }

  private record Base<T>(String resultId, T tree) {}

  /** Create it just before the query is sent. */
  public TreeDownload(BordermineClient client, Reader<T> reader) {
    this(client, reader, MIN_BASE_ROW_COUNT, BASE_DELAY);
  }

  /** Fetches an answer of at least {@code minBaseRowCount} rows after {@code baseDelay}. */
  public TreeDownload(
      BordermineClient client, Reader<T> reader, long minBaseRowCount, Duration baseDelay) {
    this.client = client;
    this.reader = reader;
    this.minBaseRowCount = minBaseRowCount;
    baseStartNanos = System.nanoTime() + baseDelay.toNanos();
  }

  /** Receives each answer of the query. */
  public void acceptAnswer(QueryAnswer answer) {
    if (answer.isExact() || answer.converged() || answer.itemsetCount() < minBaseRowCount) {
      return;
    }
    latestResultId = answer.resultId();
    events.release();
    if (prefetch == null) {
      prefetch = new FutureTask<>(this::fetchBase);
      Thread.startVirtualThread(prefetch);
    }
  }

  /** Each base is sent as its differences from the previous one. */
  private @Nullable Base<T> fetchBase() throws InterruptedException {
    var _ = ended.await(baseStartNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    Base<T> base = null;
    for (int count = 0; count < MAX_BASE_COUNT; count++) {
      events.acquire();
      events.drainPermits();
      if (ended.getCount() == 0) {
        break;
      }
      String resultId = latestResultId;
      baseResultId = resultId;
      base = new Base<>(resultId, downloadTree(resultId, true, base));
    }
    return base;
  }

  /**
   * Returns nothing if the result has no tree: that of a filtered query, of a comparison, or of a
   * release before 0.5.0.
   */
  public Optional<T> findTree(String resultId) {
    Base<T> base = awaitBase(resultId);
    try {
      return Optional.of(downloadTree(resultId, false, base));
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT && e.getCode() != ErrorCode.RESULT_TOO_LARGE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** The rest of a base is shorter than the whole tree, unless its coordinator has failed. */
  private @Nullable Base<T> awaitBase(String resultId) {
    ended.countDown();
    events.release();
    if (prefetch == null || !getCoordinatorId(resultId).equals(getCoordinatorId(baseResultId))) {
      close();
      return null;
    }
    try {
      return prefetch.get();
    } catch (ExecutionException _) {
      // The download of the whole tree reports any lasting failure.
      return null;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new BordermineException(ErrorCode.UNAVAILABLE, "the request was interrupted");
    }
  }

  private static String getCoordinatorId(String resultId) {
    return resultId.substring(0, resultId.lastIndexOf('_') + 1);
  }

  private T downloadTree(String resultId, boolean keep, @Nullable Base<T> base) {
    Map<String, Object> parameters =
        new HashMap<>(Map.of("format", "tree", "packed", true, "keep", keep));
    if (base != null) {
      parameters.put("base", base.resultId());
    }
    return client.downloadResult(
        resultId, parameters, body -> reader.readTree(body, base == null ? null : base.tree()));
  }

  /** Cancels the download of a base. */
  @Override
  public void close() {
    if (prefetch != null) {
      prefetch.cancel(true);
      prefetch = null;
    }
  }
}
