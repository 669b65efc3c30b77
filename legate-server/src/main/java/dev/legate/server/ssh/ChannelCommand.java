package dev.legate.server.ssh;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.proto.Credential;
import dev.legate.server.http.RequestIds;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.ExecutorService;
import org.apache.sshd.server.Environment;
import org.apache.sshd.server.ExitCallback;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.command.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Runs one SSH command on its own thread, and turns its outcome into a message and an exit code.
 */
final class ChannelCommand implements Command {
  private static final Logger logger = LoggerFactory.getLogger(ChannelCommand.class);
  private static final int MAX_LOGGED_COMMAND_LENGTH = 300;

  private final SshCommands commands;
  private final Credential credential;
  private final String commandLine;
  private final ExecutorService executor;
  private InputStream input = InputStream.nullInputStream();
  private OutputStream output = OutputStream.nullOutputStream();
  private OutputStream errors = OutputStream.nullOutputStream();
  private ExitCallback exitCallback = (_, _, _) -> {};

  ChannelCommand(
      SshCommands commands, Credential credential, String commandLine, ExecutorService executor) {
    this.commands = commands;
    this.credential = credential;
    this.commandLine = commandLine;
    this.executor = executor;
  }

  @Override
  public void setInputStream(InputStream input) {
    this.input = input;
  }

  @Override
  public void setOutputStream(OutputStream output) {
    this.output = output;
  }

  @Override
  public void setErrorStream(OutputStream errors) {
    this.errors = errors;
  }

  @Override
  public void setExitCallback(ExitCallback exitCallback) {
    this.exitCallback = exitCallback;
  }

  @Override
  public void start(ChannelSession channel, Environment environment) {
    String protocol =
        environment.getEnv().getOrDefault(BoundedChannelSession.PROTOCOL_VARIABLE, "");
    executor.execute(() -> run(channel, protocol));
  }

  /** Does nothing: the closed streams end the command, and an accepted push must not be aborted. */
  @Override
  public void destroy(ChannelSession channel) {}

  private void run(ChannelSession channel, String protocol) {
    String requestId = RequestIds.generate();
    MDC.put("request", requestId);
    Stopwatch stopwatch = Stopwatch.createStarted();
    String user = "";
    int exitCode = 1;
    try {
      Principal principal = commands.authenticate(credential);
      user = principal.login();
      commands.execute(
          commandLine,
          new SshCommands.Invocation(
              principal,
              requestId,
              protocol,
              input,
              output,
              errors,
              channel,
              executor::isShutdown));
      output.flush();
      exitCode = 0;
    } catch (RefusedException | OutcomeUnknownException e) {
      printError(String.valueOf(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      if (channel.isOpen()) {
        logger.error("An SSH command failed", e);
        printError("internal error; the server log has the cause under request " + requestId);
      }
    } finally {
      exitCallback.onExit(exitCode);
      logger
          .atInfo()
          .addKeyValue("command", Ascii.truncate(commandLine, MAX_LOGGED_COMMAND_LENGTH, "..."))
          .addKeyValue("exit_code", exitCode)
          .addKeyValue("duration_ms", stopwatch.elapsed().toMillis())
          .addKeyValue("user", user)
          .addKeyValue("client", channel.getSession().getRemoteAddress())
          .log("ssh");
      MDC.remove("request");
    }
  }

  private void printError(String message) {
    try {
      errors.write(("error: " + message + "\n").getBytes(UTF_8));
      errors.flush();
    } catch (IOException e) {
      logger.debug("The SSH client left before its error message", e);
    }
  }
}
