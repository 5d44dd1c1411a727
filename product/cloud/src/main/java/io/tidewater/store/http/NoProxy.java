package io.tidewater.store.http;

import io.netty.util.NetUtil;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the entries of {@code NO_PROXY} and {@code http.nonProxyHosts}, which name the hosts that are reached directly. */
final class NoProxy {
    private static final Pattern WITH_PORT = Pattern.compile("([^:]+|\\[.+]):(\\d{1,5})");
    private static final Pattern RANGE = Pattern.compile("(.+)/(\\d{1,3})");

    private NoProxy() {}

    /**
     * An entry is an address, a range such as {@code 10.0.0.0/8}, a pattern with {@code *}, or a domain, which covers its
     * subdomains. It may end in a port. No name is looked up, so a range covers only a host that is given by its address.
     *
     * @param entry as the AWS SDK gives it, with {@code .*?} for each {@code *}
     */
    static boolean covers(String entry, String host, int port) {
        String wanted = entry.strip().toLowerCase(Locale.ROOT).replace(".*?", "*");
        Matcher withPort = WITH_PORT.matcher(wanted);
        if (withPort.matches()) {
            return Integer.parseInt(withPort.group(2)) == port && covers(withPort.group(1), host, port);
        }
        Matcher range = RANGE.matcher(wanted);
        byte[] network = NetUtil.createByteArrayFromIpAddressString(range.matches() ? range.group(1) : wanted);
        if (network != null) {
            int bits = range.matches() ? Integer.parseInt(range.group(2)) : Byte.SIZE * network.length;
            return isWithin(host, network, bits);
        }
        String domain = Arrays.stream(wanted.replaceFirst("^\\.", "").split("\\*", -1))
                .map(Pattern::quote)
                .collect(Collectors.joining(".*"));
        return host.toLowerCase(Locale.ROOT).matches("(.*\\.)?" + domain);
    }

    private static boolean isWithin(String host, byte[] network, int bits) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address != null
                && address.length == network.length
                && new BigInteger(1, address).xor(new BigInteger(1, network)).bitLength()
                        <= Byte.SIZE * network.length - bits;
    }
}
