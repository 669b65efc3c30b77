package dev.legate.server.http;

import java.net.SocketAddress;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.AbstractConnection;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.util.Attributes;

/** The connection, without a socket, on which Jetty sees all proxied requests arrive. */
final class ProxyConnection extends Attributes.Lazy implements ConnectionMetaData {
  private final Connector connector;
  private final HttpConfiguration configuration;
  private final Connection connection;

  ProxyConnection(Connector connector) {
    this.connector = connector;
    configuration =
        connector.getConnectionFactory(HttpConnectionFactory.class).getHttpConfiguration();
    connection =
        new AbstractConnection(new ByteArrayEndPoint(), connector.getExecutor()) {
          @Override
          public void onFillable() {}
        };
  }

  @Override
  public String getId() {
    return "proxy";
  }

  @Override
  public HttpConfiguration getHttpConfiguration() {
    return configuration;
  }

  @Override
  public HttpVersion getHttpVersion() {
    return HttpVersion.HTTP_1_1;
  }

  @Override
  public String getProtocol() {
    return getHttpVersion().asString();
  }

  @Override
  public Connection getConnection() {
    return connection;
  }

  @Override
  public Connector getConnector() {
    return connector;
  }

  @Override
  public boolean isPersistent() {
    return true;
  }

  @Override
  public SocketAddress getRemoteSocketAddress() {
    return connection.getEndPoint().getRemoteSocketAddress();
  }

  @Override
  public SocketAddress getLocalSocketAddress() {
    return connection.getEndPoint().getLocalSocketAddress();
  }
}
