package dev.legate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.LegateCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          up --rtt 190          | is not of the form 190ms or 1.5s
          up --bandwidth 0mbit  | is not positive
          up --nodes 0          | --nodes must be 1 to 30, but is 0
          up --sites a,a        | --sites must be 1 to 9 distinct names
          up --sites ../a       | does not match
          up --base-port 65530  | not all within 1 to 65535
          link cut              | No cluster in
          node kill frankfurt-1 | No cluster in
          """)
  void namesTheCauseOfInvalidInputAndCreatesNothing(String arguments, String expectedError) {
    StringWriter errors = new StringWriter();

    int exitCode =
        LegateCommand.createCommandLine()
            .setErr(new PrintWriter(errors, true))
            .execute("local %s --dir %s".formatted(arguments, directory).split(" ", -1));

    assertThat(exitCode).isNotZero();
    assertThat(errors.toString()).contains(expectedError).doesNotContain("\tat ");
    assertThat(directory).isEmptyDirectory();
  }
}
