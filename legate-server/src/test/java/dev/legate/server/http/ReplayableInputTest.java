package dev.legate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.io.Disk;
import dev.legate.testsupport.ExpectedFailure;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayableInputTest {
  @Test
  @ExpectedFailure(journal = "bugs/proxied-write-fails.md", message = "body is no longer kept")
  void keepsALargeBodyForASecondAttempt(@TempDir Path directory) throws IOException {
    var admission = new Admission(AdmissionConfig.defaults(), new SimpleMeterRegistry());
    Disk disk = new Disk(directory, /* minimumFreeBytes= */ 0, admission);
    ByteSource body =
        ByteSource.concat(Collections.nCopies(257, ByteSource.wrap(new byte[1 << 20])));
    try (var input = new ReplayableInput(body.openStream(), disk.newFileSpool())) {
      input.openStream().transferTo(OutputStream.nullOutputStream());

      assertThat(input.openStream().transferTo(OutputStream.nullOutputStream()))
          .isEqualTo(body.size());
    }
  }
}
