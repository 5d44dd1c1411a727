package io.tidewater.server.access;

import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.http.HttpTransport;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.net.HostAndPort;
import java.net.InetAddress;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Decides who sent a request. */
public interface Gate {
    /** Fails as {@link ErrorCode#UNAUTHENTICATED} or {@link ErrorCode#FORBIDDEN} for a sender who may do nothing. */
    Grant admit(RequestHead request);

    /** The same, but turns away a request that is meant for another process at this address. */
    default Gate onlyForRun(String run, Supplier<List<String>> liveRuns) {
        return request -> {
            String meant = request.header(HttpTransport.RUN_HEADER);
            if (meant != null && !meant.equals(run)) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "another process than the one that was meant is now at this address");
            }
            String known = request.header(HttpTransport.RUNS_HEADER);
            if (known != null && Collections.disjoint(List.of(known.split(",", -1)), liveRuns.get())) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "this node knows none of the processes that its client knows");
            }
            return admit(request);
        };
    }

    /** Admits the bearers of these tokens. A browser never attaches one by itself, so pages need no special care. */
    static Gate of(Supplier<Tokens> tokens) {
        String scheme = "Bearer ";
        return request -> {
            String header = request.header(HttpHeaders.AUTHORIZATION);
            if (header == null || !header.regionMatches(true, 0, scheme, 0, scheme.length())) {
                throw new TidewaterException(
                        ErrorCode.UNAUTHENTICATED, "this node needs a token: send Authorization: Bearer TOKEN");
            }
            return tokens.get()
                    .grantOf(header.substring(scheme.length()).strip())
                    .orElseThrow(() ->
                            new TidewaterException(ErrorCode.UNAUTHENTICATED, "this node does not know the token"));
        };
    }

    /**
     * Admits any program on this machine, but not a web page in its browser. A page either shows its own origin, or has
     * pointed its own host name at loopback and shows that.
     */
    static Gate forLoopback(String advertised) {
        String ownHost = URI.create(advertised).getHost();
        var fetchSite = AsciiString.cached("sec-fetch-site");
        return request -> {
            String host = request.header(HttpHeaders.HOST);
            HostAndPort target = host == null ? null : HostAndPort.parseAuthority(host, -1);
            if (target != null && !target.host().equalsIgnoreCase(ownHost) && !namesLoopback(target.host())) {
                throw new TidewaterException(
                        ErrorCode.FORBIDDEN,
                        "a node without tokens answers only to localhost or a loopback address in the Host header");
            }
            String origin = request.header(HttpHeaders.ORIGIN);
            String site = request.header(fetchSite);
            if ((origin != null && !origin.equals(request.scheme() + "://" + host))
                    || (site != null && !site.equals("same-origin") && !site.equals("none"))) {
                throw new TidewaterException(
                        ErrorCode.FORBIDDEN, "a node without tokens takes no requests from other sites' pages");
            }
            return Grant.EVERYTHING;
        };
    }

    /** Judges by the text alone, because a name that merely resolves to loopback is the attack. */
    private static boolean namesLoopback(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal != null ? literal.isLoopbackAddress() : host.equalsIgnoreCase("localhost");
    }
}
