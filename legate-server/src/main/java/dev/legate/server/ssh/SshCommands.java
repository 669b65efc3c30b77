package dev.legate.server.ssh;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.proto.Credential;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.gerrit.GerritClient;
import dev.legate.server.gerrit.GerritCommands;
import dev.legate.server.lfs.LfsTickets;
import dev.legate.server.proto.GitSession;
import dev.legate.server.review.CommitMessageHook;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.sshd.server.channel.ChannelSession;

/** The commands that an SSH client can run. They are matched as text; no shell is involved. */
final class SshCommands {
  /** Git quotes the path, git-lfs does not, and an scp-style remote has no leading slash. */
  private static final String PATH = "'?/?(?<owner>[^/' ]+)/(?<name>[^/' ][^' ]*?)(?:\\.git)?/?'?";

  private static final Pattern GIT =
      Pattern.compile("git[- ](?<service>upload|receive)-pack " + PATH);
  private static final Pattern LFS =
      Pattern.compile("git-lfs-authenticate " + PATH + " (?<operation>upload|download)(?: \\w+)?");
  private static final Pattern SCP = Pattern.compile("scp [-pqvd ]*-f (?:-- )?/?hooks/commit-msg");
  private static final String GERRIT = "gerrit";
  private static final int MAX_COMMAND_LENGTH = 1024;

  /** The caller and the standard streams of a command. */
  record Invocation(
      Principal principal,
      String requestId,
      String protocol,
      InputStream input,
      OutputStream output,
      OutputStream errors,
      ChannelSession channel,
      BooleanSupplier isStopping)
      implements GerritClient {
    @Override
    public void printLine(String line) throws IOException {
      output.write((line + "\n").getBytes(UTF_8));
      output.flush();
    }

    @Override
    public boolean isActive() {
      return channel.isOpen() && !isStopping.getAsBoolean();
    }

    @Override
    public void sendKeepAlive() throws IOException {
      channel.getSession().sendIgnoreMessage();
    }
  }

  private final GitSessions sessions;
  private final CatalogModule catalog;
  private final LfsTickets tickets;
  private final GerritCommands gerrit;
  private final String baseUrl;

  SshCommands(
      GitSessions sessions,
      CatalogModule catalog,
      LfsTickets tickets,
      GerritCommands gerrit,
      String baseUrl) {
    this.gerrit = gerrit;
    this.sessions = sessions;
    this.catalog = catalog;
    this.tickets = tickets;
    this.baseUrl = baseUrl;
  }

  /** Checks the key for each command, because a multiplexed connection can outlive it. */
  Principal authenticate(Credential credential) {
    return sessions.authenticate(credential);
  }

  void execute(String commandLine, Invocation call) throws IOException {
    String command = Ascii.truncate(commandLine.strip(), MAX_COMMAND_LENGTH, "");
    Matcher git = GIT.matcher(command);
    Matcher lfs = LFS.matcher(command);
    if (git.matches()) {
      runGit(git, call);
    } else if (lfs.matches()) {
      issueLfsTicket(lfs, call);
    } else if (SCP.matcher(command).matches()) {
      sendCommitMessageHook(call);
    } else if (command.equals(GERRIT) || command.startsWith(GERRIT + " ")) {
      gerrit.execute(
          commandLine.strip().substring(GERRIT.length()), call.principal(), call.requestId(), call);
    } else if (command.equals("login")) {
      call.printLine(catalog.sessions().createSignInLink(call.principal(), baseUrl));
    } else if (command.isEmpty()) {
      call.printLine(
          "Authenticated as %s. There is no shell; the command 'login' prints a sign-in link.\r"
              .formatted(call.principal().login()));
    } else {
      throw new RefusedException(
          Code.INVALID,
          "unsupported command; use 'login', 'gerrit', or a Git remote whose path is OWNER/REPO.git");
    }
  }

  private void runGit(Matcher command, Invocation call) throws IOException {
    GitSession session =
        GitSession.newBuilder()
            .setCredential(call.principal().credential())
            .setOwner(command.group("owner"))
            .setName(getProjectName(command))
            .setPush(command.group("service").equals("receive"))
            .setProtocol(call.protocol())
            .setRequestId(call.requestId())
            .build();
    sessions.serve(session, call.input(), call.output(), call.errors());
  }

  private void issueLfsTicket(Matcher command, Invocation call) throws IOException {
    boolean upload = command.group("operation").equals("upload");
    ProjectAccess access =
        catalog
            .authorizer()
            .authorize(
                call.principal(),
                command.group("owner"),
                getProjectName(command),
                upload ? Permission.WRITE : Permission.READ);
    call.printLine(tickets.issue(access, upload, baseUrl).toString());
  }

  private static String getProjectName(Matcher command) {
    String owner = command.group("owner") + "/";
    return CatalogNames.flattenPath(owner + command.group("name")).substring(owner.length());
  }

  /** Acts as the source of the scp protocol, which is how git-review installs the hook. */
  private static void sendCommitMessageHook(Invocation call) throws IOException {
    byte[] script = CommitMessageHook.getScript();
    awaitScpAcknowledgement(call);
    call.printLine("C0755 %d commit-msg".formatted(script.length));
    awaitScpAcknowledgement(call);
    call.output().write(script);
    call.output().write(0);
    awaitScpAcknowledgement(call);
  }

  private static void awaitScpAcknowledgement(Invocation call) throws IOException {
    call.output().flush();
    if (call.input().read() != 0) {
      throw new RefusedException(Code.INVALID, "scp did not accept the file");
    }
  }
}
