package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.io.CountingOutputStream;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.merge.threeway.ExportFilter.Conversions;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.charset.Charset;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.output.WriterOutputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.TreeWalk;

/** Converts the files of one archive as streams, so that their size does not matter. */
public final class FileConverter {
  /** A keyword with more spaces belongs to another version control system. */
  private static final Pattern IDENT = Pattern.compile("Id(:([^\n][^ \n]*+ ?)?)?");

  /** The bytes of a file, which can be written repeatedly. */
  private interface Source {
    /** Closes {@code output} unless it fails, which drains the buffers of the conversions. */
    void writeTo(OutputStream output) throws IOException;
  }

  /** A file as the archive contains it. */
  public static final class Content {
    private final Source source;
    private final long size;

    private Content(Source source, long size) {
      this.source = source;
      this.size = size;
    }

    public long getSize() {
      return size;
    }

    /** Leaves {@code output} open. */
    public void copyTo(OutputStream output) throws IOException {
      source.writeTo(
          new BufferedOutputStream(output) {
            @Override
            public void flush() {}

            @Override
            public void close() throws IOException {
              out.write(buf, 0, count);
              count = 0;
            }
          });
    }
  }

  private final CommitFormatter formatter;

  public FileConverter(Repository repository, RevCommit commit) {
    this.formatter = new CommitFormatter(repository, commit);
  }

  /**
   * Converts the current file of {@code walk}. Call it in the order of the tree.
   *
   * @throws RefusedException if the result could differ from that of {@code git archive}
   */
  public Content convertFile(TreeWalk walk, Conversions conversions) throws IOException {
    ObjectId blobId = walk.getObjectId(0);
    ObjectLoader blob = walk.getObjectReader().open(blobId);
    Source stored =
        output -> {
          blob.copyTo(output);
          output.close();
        };
    Source source = conversions.ident() ? expandIdents(stored, blobId) : stored;
    if (conversions.crlf() && (!conversions.detectsText() || CrlfOutputStream.isLfText(blob))) {
      source = convertLineEndings(source);
    }
    // Git leaves a file that is not UTF-8 as it is.
    if (!TextEncoding.isUtf8(conversions.encoding()) && TextEncoding.isUtf8Text(blob)) {
      Optional<TextEncoding> encoding = TextEncoding.findByName(conversions.encoding());
      if (encoding.isEmpty() || !encoding.get().canEncode(blob)) {
        throw createRefusal(
            walk.getPathString(), "its working-tree-encoding=" + conversions.encoding());
      }
      source = encodeText(source, encoding.get().charset());
    }
    if (conversions.exportSubst()) {
      source = expandFormats(source, walk.getPathString());
    }
    return new Content(source, source.equals(stored) ? blob.getSize() : countBytes(source));
  }

  static RefusedException createRefusal(String path, String conversion) {
    return new RefusedException(
        Code.INVALID,
        "%s cannot be archived, because Legate cannot apply %s as Git does; run git archive in a clone"
            .formatted(path, Ascii.truncate(conversion, 200, "...")));
  }

  private static Source expandIdents(Source source, ObjectId blobId) {
    KeywordOutputStream.Expander expander =
        (keyword, output) -> {
          if (!IDENT.matcher(keyword).matches()) {
            return false;
          }
          output.write(("$Id: " + blobId.name() + " $").getBytes(UTF_8));
          return true;
        };
    return output -> source.writeTo(new KeywordOutputStream(output, expander));
  }

  private static Source convertLineEndings(Source source) {
    return output -> source.writeTo(new CrlfOutputStream(output));
  }

  private Source expandFormats(Source source, String path) {
    return output -> source.writeTo(new KeywordOutputStream(output, formatter.newExpander(path)));
  }

  private static Source encodeText(Source source, Charset charset) {
    return output ->
        source.writeTo(
            WriterOutputStream.builder()
                .setCharset(UTF_8)
                .setWriter(new OutputStreamWriter(output, charset))
                .get());
  }

  private static long countBytes(Source source) throws IOException {
    var counter = new CountingOutputStream(OutputStream.nullOutputStream());
    source.writeTo(counter);
    return counter.getCount();
  }
}
