/**
 * Where a client sends each call, and when it gives up on a node. The Python client follows the same rules, and
 * docs/connection.md has the frames.
 *
 * <p>A call goes to its shard's owner if the client is connected to it, and otherwise to the relay, which is the
 * newest connection that is neither silent nor slow.
 *
 * <h2>Watching a connection</h2>
 *
 * <ul>
 *   <li>A node is silent once it owes a reply and has sent nothing for 1 s, or 2 s before {@code hello}. The first of
 *       several URLs gets only 700 ms. The connection stays open.
 *   <li>The client sends {@code ping} when it cancels a call or a call is 1 s old, and again 1 s after each answer.
 *   <li>A node is slow once a ping with at most 256 KiB of rows ahead of it is 1 s old, until one is answered sooner.
 *   <li>While a node's {@code patience} lasts, it gets no ping, and turns neither silent nor slow.
 *   <li>A connection is closed, and its calls sent again, when a ping is 5 s old and nothing was heard for 5 s. So is
 *       one with no {@code hello} after 5 s, or 20 s once the socket has connected. One on which the node is heard is
 *       never closed for being late, since a new one would cost a handshake and every call a second time.
 *   <li>A connection that has been unused for a minute is closed, if another is in use and a second is left.
 * </ul>
 *
 * <h2>Sending again</h2>
 *
 * <ul>
 *   <li>On learning of a new owner, the client cancels that shard's calls and sends them again at once, in order.
 *       After two {@code moved} for one call it pauses first. It ignores a {@code moved} to a node that has dropped
 *       out of the routes.
 *   <li>If the relay is silent or slow, the calls that it does not own move to another node. An append moves only
 *       once, and only to a node that has answered. A tablet's new appends are held until those on the old path are
 *       answered.
 *   <li>A {@code seal} or {@code watch} that is unanswered 10 s after any wait is sent once more to the same node.
 *   <li>A call that is refused for now waits one to two times {@code retry_after_millis}, or its own pause if that is
 *       longer. Pauses double from 100 ms to 2 s, with jitter.
 *   <li>While a call has no working owner, one other node after another is asked for the routes, at intervals that
 *       double from 1 s to 30 s.
 *   <li>When a batch gets {@code busy}, or {@code offset_gap} behind an unacknowledged one, the batches after it are
 *       taken back until all before them are acknowledged.
 * </ul>
 *
 * <h2>Dialling</h2>
 *
 * <p>Thousands of jobs meet the same trouble at once, so dials have a budget. With no connection open, they go one at
 * a time. To leave silent nodes, three may go at once and then one in 20 s. To leave a slow node or ask for routes,
 * one may go in 20 s, from the same budget. Owners are dialled in the background, eight at once and then one in 20 s,
 * when:
 *
 * <ul>
 *   <li>the client sends an owner 256 KiB within a second, since a large stream should cross the network once;
 *   <li>the relay answers {@code moved} with that owner, or refuses a call six times, since the two may be cut from
 *       each other;
 *   <li>the client first writes and its URLs name at most half of the nodes, since jobs that share a URL would share a
 *       relay;
 *   <li>all its writes have been relayed for one to five minutes, so that jobs spread again after nodes have
 *       restarted.
 * </ul>
 *
 * <p>Once the first of several dials is greeted, the client gives the others up. One that is greeted all the same becomes a spare.
 *
 * <p>A client that has one connection, and whose appends have each taken under 1 s for 5 to 10 s, dials any other node
 * as a spare. The time doubles with each try, up to five minutes. The spare stays idle, and takes the calls at once
 * if the last connection breaks. If the relay is late, the spare is asked for the routes in place of a dial, and becomes
 * the relay if it answers within 1 s.
 *
 * <h2>Zones</h2>
 *
 * <p>While a client's zone has a live node, it sends its rows to one, which compresses them for owners in other zones.
 *
 * <ul>
 *   <li>Among nodes that are otherwise equal, as relays or as spares, it takes one of its zone. A prompt node of another zone
 *       still goes before a late one of its own.
 *   <li>While the relay is of its zone and prompt, appends for other zones go through it, even if their owner is connected.
 *       Such an owner is dialled only if the relay may be cut from it, and then becomes the relay.
 *   <li>If the relay is of another zone at the first write, or has been for 12 to 60 s, the client turns to a node of its own:
 *       the owner if that is one, and otherwise any. One that was left for being late is first asked for the routes, and pinged.
 * </ul>
 *
 * <h2>Load balancers and strangers</h2>
 *
 * <p>A URL at which a node of another name answers is taken for a load balancer. Until the client has reached a node
 * by its own address, it sends scans there too, and leaves a relay by dialling the same URL again, for up to three
 * connections.
 *
 * <p>A refusal before {@code hello}, of a token or a certificate, may be a stranger's. A client that has met its
 * cluster takes it as final only once every node gives it, or one address has for 30 s.
 */
package io.tidewater.protocol.routing;
