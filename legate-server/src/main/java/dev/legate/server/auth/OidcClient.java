package dev.legate.server.auth;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNull;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.io.IOException;
import java.net.URI;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The authorization code flow with PKCE. The state, the nonce and the code verifier all derive from
 * one secret that the browser keeps in a cookie, so any node can finish a flow that another began.
 */
final class OidcClient {
  private static final Logger logger = LoggerFactory.getLogger(OidcClient.class);
  private static final int TIMEOUT_MILLIS = 5000;

  private final OidcConfig config;
  private final ClientID clientId;

  /** What the provider asserts. {@code verifiedEmail} is empty unless the provider verified it. */
  record Identity(
      String externalId,
      String login,
      String name,
      String verifiedEmail,
      GroupsClaim groups,
      long issuedAtMillis) {
    /** The provider's clock orders sign-ins at different sites, but it has only whole seconds. */
    long getSignInMillis(long localMillis) {
      return Math.clamp(localMillis, issuedAtMillis, issuedAtMillis + 999);
    }
  }

  OidcClient(OidcConfig config) {
    this.config = config;
    this.clientId = new ClientID(config.clientId());
  }

  URI createAuthorizationUri(URI callback, String flowSecret) {
    return new AuthenticationRequest.Builder(
            ResponseType.CODE, Scope.parse(config.scopes()), clientId, callback)
        .endpointURI(discoverProvider().getAuthorizationEndpointURI())
        .state(new State(deriveValue("state", flowSecret)))
        .nonce(new Nonce(deriveValue("nonce", flowSecret)))
        .codeChallenge(
            new CodeVerifier(deriveValue("verifier", flowSecret)), CodeChallengeMethod.S256)
        .build()
        .toURI();
  }

  Identity redeemCode(URI callback, String flowSecret, String state, String code) {
    if (flowSecret.isEmpty() || code.isBlank() || !deriveValue("state", flowSecret).equals(state)) {
      throw new RefusedException(
          Code.FORBIDDEN, "the sign-in has expired or began in another browser; start again");
    }
    try {
      IDTokenClaimsSet claims = requestIdToken(discoverProvider(), callback, flowSecret, code);
      boolean emailVerified = Boolean.TRUE.equals(claims.getBooleanClaim("email_verified"));
      return new Identity(
          config.issuer() + "#" + claims.getSubject().getValue(),
          nullToEmpty(claims.getStringClaim(config.loginClaim())),
          nullToEmpty(claims.getStringClaim("name")),
          emailVerified ? nullToEmpty(claims.getStringClaim("email")) : "",
          new GroupsClaim(claims.toJSONObject(), requireNonNull(config.groupsClaim())),
          claims.getIssueTime().toInstant().toEpochMilli());
    } catch (IOException e) {
      throw describeUnavailability(e);
    } catch (GeneralException | BadJOSEException | JOSEException e) {
      throw new RefusedException(
          Code.FORBIDDEN, "the identity provider's response is invalid: " + e.getMessage());
    }
  }

  private IDTokenClaimsSet requestIdToken(
      OIDCProviderMetadata provider, URI callback, String flowSecret, String code)
      throws IOException, GeneralException, BadJOSEException, JOSEException {
    HTTPRequest request =
        new TokenRequest.Builder(
                provider.getTokenEndpointURI(),
                new ClientSecretBasic(
                    clientId, new Secret(Secrets.readSecret(config.clientSecretFile()))),
                new AuthorizationCodeGrant(
                    new AuthorizationCode(code),
                    callback,
                    new CodeVerifier(deriveValue("verifier", flowSecret))))
            .build()
            .toHTTPRequest();
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    TokenResponse response = OIDCTokenResponseParser.parse(request.send());
    if (!(response instanceof OIDCTokenResponse success)) {
      throw new GeneralException("error=" + response.toErrorResponse().getErrorObject());
    }
    if (success.getOIDCTokens().getIDToken() == null) {
      throw new GeneralException("it has no ID token");
    }
    return new IDTokenValidator(
            provider.getIssuer(),
            clientId,
            JWSAlgorithm.RS256,
            provider.getJWKSetURI().toURL(),
            new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS))
        .validate(
            success.getOIDCTokens().getIDToken(), new Nonce(deriveValue("nonce", flowSecret)));
  }

  /** Not cached, so that a user is told of an unreachable provider instead of being sent to it. */
  private OIDCProviderMetadata discoverProvider() {
    try {
      return OIDCProviderMetadata.resolve(
          new Issuer(config.issuer()), TIMEOUT_MILLIS, TIMEOUT_MILLIS);
    } catch (IOException | GeneralException e) {
      throw describeUnavailability(e);
    }
  }

  private RefusedException describeUnavailability(Exception cause) {
    logger.warn(
        "OpenID Connect request failed: issuer={}, cause={}", config.issuer(), cause.toString());
    return new RefusedException(
        Code.UNAVAILABLE,
        "the identity provider is unavailable; run \"legate user sign-in\" to get a one-time link from this site");
  }

  private static String deriveValue(String purpose, String flowSecret) {
    return Secrets.hashSecret(purpose + ":" + flowSecret);
  }
}
