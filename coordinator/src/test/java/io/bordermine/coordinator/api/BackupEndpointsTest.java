package io.bordermine.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.DocumentStore.Document;
import io.bordermine.coordinator.api.administration.DocumentArchive;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BackupEndpointsTest {
  private static final String PATH = "/v1/saved-results/week";

  private static Document saveResult(ApiFixture api, int rowCount) throws Exception {
    String resultId =
        api.createResult(ApiFixture.createAnswer(rowCount, true))
            .substring("/v1/results/".length());
    assertEquals(
        200, api.sendRequest("PUT", PATH, "{'resultId': '%s'}".formatted(resultId)).statusCode());
    return api.documents.listDocuments("").getFirst();
  }

  @Test
  void saveDuringAStalledRestoreSucceedsAndIsKept(@TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, QueryApi.Limits.createDefault());
        var socket = new Socket(api.getUrl().getHost(), api.getUrl().getPort())) {
      // Above the socket buffers, so that the upload is being read when its write returns.
      byte[] rows = new byte[32 << 20];
      new Random(1).nextBytes(rows);
      var archive = new ByteArrayOutputStream();
      DocumentArchive.writeArchive(saveResult(api, 10), new ByteArrayInputStream(rows), archive);
      assertEquals(200, api.sendRequest("DELETE", PATH, "").statusCode());
      byte[] body = archive.toByteArray();
      int stallOffset = body.length - 4096;
      OutputStream upload = socket.getOutputStream();
      upload.write(
          "PUT /v1/backup/document HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
              .formatted(api.getUrl().getAuthority(), body.length)
              .getBytes(UTF_8));
      upload.write(body, 0, stallOffset);

      Document expected = saveResult(api, 3);
      upload.write(body, stallOffset, body.length - stallOffset);
      String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertTrue(reply.contains("\"restored\":false"), reply);
      assertEquals(expected, api.documents.listDocuments("").getFirst());
    }
  }
}
