package dev.legate.cluster.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Issues the certificates with which the nodes of all sites authenticate each other. */
public final class CertificateAuthority {
  private static final String CERTIFICATE_FILE = "ca.pem";
  private static final String KEY_FILE = "ca.key";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration NODE_VALIDITY = Duration.ofDays(5 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(7);

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
    this.certificate = certificate;
    this.privateKey = privateKey;
  }

  /** Creates an authority in {@code directory}, which must not already hold one. */
  public static CertificateAuthority create(Path directory) throws IOException {
    Path keyFile = Files.createDirectories(directory).resolve(KEY_FILE);
    if (Files.exists(keyFile)) {
      throw new FileAlreadyExistsException(keyFile.toString(), null, "authority already exists");
    }
    try {
      KeyPair keys = generateKeyPair();
      X500Name name = new X500Name("CN=Legate certificate authority");
      X509v3CertificateBuilder builder =
          newBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writePem(
          directory.resolve(CERTIFICATE_FILE), "CERTIFICATE", sign(builder, keys.getPrivate()));
      writePem(keyFile, "PRIVATE KEY", keys.getPrivate().getEncoded());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create a certificate authority in " + directory, e);
    }
    return load(directory);
  }

  public static CertificateAuthority load(Path directory) throws IOException {
    return new CertificateAuthority(
        TlsFiles.readCertificates(directory.resolve(CERTIFICATE_FILE))[0],
        TlsFiles.readPrivateKey(directory.resolve(KEY_FILE)));
  }

  /** Writes a new key and certificate for one node, and the authority's certificate. */
  public TlsFiles issue(String site, String node, Path outputDirectory) throws IOException {
    GeneralName dnsName =
        new GeneralName(GeneralName.dNSName, new NodeIdentity(site, node).toDnsName());
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    TlsFiles files = TlsFiles.inDirectory(Files.createDirectories(outputDirectory));
    try {
      KeyPair keys = generateKeyPair();
      X500Name issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
      X500Name subject = new X500Name("OU=" + site + ",CN=" + node);
      X509v3CertificateBuilder builder =
          newBuilder(issuer, subject, keys.getPublic(), NODE_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(dnsName));
      writePem(files.authority(), "CERTIFICATE", certificate.getEncoded());
      writePem(files.certificate(), "CERTIFICATE", sign(builder, privateKey));
      writePem(files.privateKey(), "PRIVATE KEY", keys.getPrivate().getEncoded());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot issue a certificate for node " + node, e);
    }
    return files;
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder newBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(128, new SecureRandom()),
        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
        Date.from(now.plus(validity)),
        subject,
        publicKey);
  }

  private static byte[] sign(X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws OperatorCreationException, IOException {
    return builder
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
        .getEncoded();
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    // A temporary file is readable by its owner only, from the moment it exists.
    Path temporary = Files.createTempFile(file.toAbsolutePath().getParent(), "pem", ".tmp");
    try (PemWriter writer =
        new PemWriter(Files.newBufferedWriter(temporary, StandardOpenOption.SYNC))) {
      writer.writeObject(new PemObject(type, content));
    }
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
