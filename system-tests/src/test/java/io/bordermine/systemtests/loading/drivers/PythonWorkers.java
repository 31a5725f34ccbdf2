package io.bordermine.systemtests.loading.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.systemtests.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A pool of interpreters that run {@code loading_worker.py}, one request at a time. */
public final class PythonWorkers implements AutoCloseable {
  private final List<Process> processes = new ArrayList<>();
  private final BlockingQueue<Process> idleProcesses = new LinkedBlockingQueue<>();

  public PythonWorkers(int processCount) throws IOException, InterruptedException {
    Path installed = Commands.ROOT.resolve("target/python/bin/python3");
    String interpreter = Files.exists(installed) ? installed.toString() : "python3";
    assumeTrue(
        Commands.runProcess(
                    new ProcessBuilder(
                        "env", interpreter, "-c", "import cryptography, httpx, pandas, pyarrow"))
                .exitStatus()
            == 0,
        "the Python client's packages are missing");
    Path project = Commands.ROOT.resolve("clients/python");
    var builder =
        new ProcessBuilder(
            interpreter, "-B", project.resolve("tests/loading_worker.py").toString());
    builder.environment().put("PYTHONPATH", project.resolve("src").toString());
    for (int index = 0; index < processCount; index++) {
      processes.add(builder.redirectErrorStream(true).start());
    }
    idleProcesses.addAll(processes);
  }

  JsonNode sendRequest(Map<String, ?> request) throws IOException, InterruptedException {
    Process process = idleProcesses.take();
    try {
      process
          .outputWriter(UTF_8)
          .append(JsonMapper.shared().writeValueAsString(request))
          .append('\n')
          .flush();
      String line = process.inputReader(UTF_8).readLine();
      assertNotNull(line, "the Python worker has ended");
      JsonNode reply = JsonMapper.shared().readTree(line);
      assertFalse(reply.has("failure"), () -> request + ": " + reply.get("failure").asString());
      return reply;
    } finally {
      idleProcesses.add(process);
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }
}
