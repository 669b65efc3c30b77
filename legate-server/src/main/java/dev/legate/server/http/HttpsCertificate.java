package dev.legate.server.http;

import dev.legate.cluster.tls.TlsFiles;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives Jetty the HTTPS certificate, and its renewals. Jetty's own scanner reads no PEM files. */
final class HttpsCertificate {
  private static final Logger logger = LoggerFactory.getLogger(HttpsCertificate.class);

  private final HttpConfig.Tls files;
  private final SslContextFactory.Server contextFactory = new SslContextFactory.Server();
  private List<Long> checkedTimes;

  HttpsCertificate(HttpConfig.Tls files) throws IOException {
    this.files = files;
    checkedTimes = readModificationTimes();
    contextFactory.setSslContext(createContext());
  }

  SslContextFactory.Server getContextFactory() {
    return contextFactory;
  }

  /** Keeps the present certificate while the files are invalid. Calls must not overlap. */
  void reloadIfChanged() {
    List<Long> times = readModificationTimes();
    if (times.equals(checkedTimes)) {
      return;
    }
    checkedTimes = times;
    try {
      SSLContext context = createContext();
      contextFactory.reload(factory -> factory.setSslContext(context));
      logger.info("Loaded the new HTTPS certificate {}", files.certificate());
    } catch (Exception e) {
      logger.warn("Keeping the previous HTTPS certificate: {}", e.toString());
    }
  }

  private List<Long> readModificationTimes() {
    return List.of(
        files.certificate().toFile().lastModified(), files.privateKey().toFile().lastModified());
  }

  private SSLContext createContext() throws IOException {
    SSLContext context =
        new TlsFiles(files.certificate(), files.certificate(), files.privateKey())
            .createSslContext();
    if (!isKeyPair()) {
      throw new IOException(
          "%s is not the key of the first certificate in %s"
              .formatted(files.privateKey(), files.certificate()));
    }
    return context;
  }

  /** A renewal replaces one file after the other. */
  private boolean isKeyPair() throws IOException {
    PrivateKey key = TlsFiles.readPrivateKey(files.privateKey());
    try {
      Signature signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                case "EC", "ECDSA" -> "SHA256withECDSA";
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(TlsFiles.readCertificates(files.certificate())[0].getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
