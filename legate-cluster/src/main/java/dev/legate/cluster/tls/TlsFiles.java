package dev.legate.cluster.tls;

import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * A node's PEM files.
 *
 * @param authority the certificates of the authorities that sign the installation's nodes
 * @param certificate the node's certificate chain
 * @param privateKey the node's unencrypted PKCS #8 key
 */
public record TlsFiles(Path authority, Path certificate, Path privateKey) {
  /** A store never leaves memory, so the key derivation of PKCS #12 would only delay start-up. */
  public static final String KEY_STORE_TYPE = "JKS";

  /** Returns the files that {@link CertificateAuthority#issue} writes to {@code directory}. */
  public static TlsFiles inDirectory(Path directory) {
    return new TlsFiles(
        directory.resolve("ca.pem"), directory.resolve("node.pem"), directory.resolve("node.key"));
  }

  /** Returns the identity that {@link #certificate} proves. */
  public NodeIdentity readIdentity() throws IOException {
    return NodeIdentity.of(readCertificates(certificate)[0])
        .orElseThrow(
            () -> new IOException(certificate + " lacks a DNS name NODE.SITE.legate.internal"));
  }

  public Instant readExpiry() throws IOException {
    return readCertificates(certificate)[0].getNotAfter().toInstant();
  }

  /** Returns a context that presents the node's certificate and trusts only {@link #authority}. */
  public SSLContext createSslContext() throws IOException {
    try {
      char[] password = new char[0];
      KeyStore keys = createKeyStore();
      keys.setKeyEntry("node", readPrivateKey(privateKey), password, readCertificates(certificate));
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keys, password);

      KeyStore authorities = createKeyStore();
      for (X509Certificate trusted : readCertificates(authority)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), trusted);
      }
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(authorities);

      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot set up TLS from " + this, e);
    }
  }

  public static X509Certificate[] readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      X509Certificate[] certificates = CertificateUtils.getX509Certificates(input);
      if (certificates.length == 0) {
        throw new IOException(file + " contains no PEM certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate", e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateUtils.getPrivateKey(input);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not an unencrypted PKCS #8 key in PEM format", e);
    }
  }

  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KEY_STORE_TYPE);
    store.load(null, null);
    return store;
  }
}
