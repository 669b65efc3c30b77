package dev.legate.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import dev.legate.core.RefusedException;
import dev.legate.core.codeowners.CodeOwners;
import dev.legate.core.ref.BranchPattern;
import dev.legate.server.auth.SshPublicKey;
import dev.legate.server.config.ConfigException;
import dev.legate.server.config.NodeConfig;
import dev.legate.server.review.CommentMarkup;
import dev.legate.server.web.markdown.Markdown;
import dev.legate.storage.pack.Gitmodules;
import gg.jte.html.OwaspHtmlTemplateOutput;
import gg.jte.output.StringOutput;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFuzzTest {
  @Test
  void parsesCodeOwners() throws Exception {
    new Fuzzer("# Owners\n* @asha\n/docs/**/*.md @org/team a@example.com\nsrc/a\\ b?/ @jonas # x\n")
        .fuzzBytes(input -> {
          var _ = CodeOwners.parse(input).findRule("docs/a/b/c/guide.md");
        });
  }

  @Test
  void parsesBranchPatterns() throws Exception {
    new Fuzzer("release/**/*", "v*.x")
        .allowRefusal(RefusedException.class)
        .fuzzText(input -> {
          var _ =
              new BranchPattern(Ascii.truncate(input, 255, ""))
                  .matches("refs/heads/release/a/v1.x");
        });
  }

  @Test
  void parsesGitmodules() throws Exception {
    new Fuzzer(
            "[submodule \"a\\\"b\"]\n\tpath = lib ; c\n\turl = \"../lib\\\n.git\"\n\tupdate = merge\n")
        .fuzzText(input -> {
          var _ = Gitmodules.findDanger(input);
        });
  }

  @Test
  void parsesSshKeys() throws Exception {
    new Fuzzer(
            "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIFhmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZm laptop\n")
        .allowRefusal(RefusedException.class)
        .fuzzText(input -> {
          SshPublicKey key = SshPublicKey.parse(input);
          assertThat(SshPublicKey.parse(key.encoded()).fingerprint()).isEqualTo(key.fingerprint());
        });
  }

  @Test
  void rendersComments() throws Exception {
    new Fuzzer(
            "> - @asha see #12, [a](../b#c) ![d][e] *f* <script>\n\n[e]: /g%20h?i\n",
            "| a | b |\n|---|:-:|\n| `c` | https://example.com |\n\n```suggestion\nline\n```\n")
        .fuzzText(input -> {
          var _ = CommentMarkup.listMentions(input);
          var _ = Markdown.listSuggestions(input);
          var output = new StringOutput();
          Markdown.renderComment(input, "/a/b", List.of("old"))
              .writeTo(new OwaspHtmlTemplateOutput(output));
          assertThat(output.toString()).doesNotContain("<script");
        });
  }

  @Test
  void parsesConfiguration(@TempDir Path directory) throws Exception {
    new Fuzzer(
            """
            site: a
            node: a-1
            nodes: [{name: a-1, host: 127.0.0.1, rpcPort: 7001, raftPort: 7002}]
            dataDirectory: data
            certificateDirectory: tls
            http: {publicUrl: "https://a.example", idleTimeout: 5m}
            git: {cacheBytes: 2GiB, targetUtilization: 0.5}
            """)
        .allowRefusal(ConfigException.class)
        .fuzzBytes(input -> {
          var _ = NodeConfig.load(Files.write(directory.resolve("node.yaml"), input));
        });
  }
}
