package io.bordermine.systemtests.loading.drivers;

import io.bordermine.systemtests.loading.model.Command;
import java.nio.file.Path;

/** One of the interfaces that users call. Thread-safe. */
public interface Driver {
  String getName();

  boolean isSupported(Command command);

  /** Returns a refusal as an outcome, and throws any other failure. */
  Outcome runCommand(Command command, Layout layout, Path clusterFile) throws Exception;
}
