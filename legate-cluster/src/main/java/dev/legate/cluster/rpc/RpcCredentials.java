package dev.legate.cluster.rpc;

import dev.legate.cluster.tls.TlsFiles;
import io.grpc.ChannelCredentials;
import io.grpc.ServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextServerCredentials;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;

/**
 * Mutual TLS for gRPC. Its own {@code TlsChannelCredentials} would parse the key with Bouncy Castle
 * and encrypt it into a PKCS #12 store again for each channel.
 */
final class RpcCredentials {
  private RpcCredentials() {}

  static ServerCredentials createForServer(TlsFiles tls) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forServer(
                TlsFiles.readPrivateKey(tls.privateKey()),
                TlsFiles.readCertificates(tls.certificate()))
            .clientAuth(ClientAuth.REQUIRE);
    return NettySslContextServerCredentials.create(buildContext(builder, tls));
  }

  static ChannelCredentials createForClient(TlsFiles tls) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .keyManager(
                TlsFiles.readPrivateKey(tls.privateKey()),
                TlsFiles.readCertificates(tls.certificate()));
    return NettySslContextChannelCredentials.create(buildContext(builder, tls));
  }

  private static SslContext buildContext(SslContextBuilder builder, TlsFiles tls)
      throws IOException {
    return GrpcSslContexts.configure(builder)
        .trustManager(TlsFiles.readCertificates(tls.authority()))
        .keyStoreType(TlsFiles.KEY_STORE_TYPE)
        .build();
  }
}
