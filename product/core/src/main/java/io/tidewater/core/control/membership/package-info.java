/**
 * Which nodes are alive, slow or cut off. None of it decides safety: a wrong belief costs a takeover, never a row.
 *
 * <h2>When shards leave a node</h2>
 *
 * <p>The times are for the default {@code failure-timeout}.
 *
 * <ul>
 *   <li>A silent node counts as dead after 1.2 s. If pings wait over 200 ms at the watcher, eight times the excess is
 *       added, up to 18 s, so that nodes which are all short of CPU do not depose each other. A node that has
 *       heard nothing for 1.2 s also takes the word of two others, or of the only other.
 *   <li>Two nodes that cannot reach each other send their calls through a third.
 *   <li>A node that cannot reach most others gives up its shards after 4.8 s, and one that most others cannot reach
 *       after about 10 s. A peer that has lost its store does not count towards the majority if it only answers pings,
 *       or would break a tie. A node whose peers have all lost their store keeps its shards.
 *   <li>A node that is only too busy to answer keeps its shards, since its load would swamp the rest. That excuse
 *       lasts for 24 s, and after that only while a ping would wait there for over 2.4 s.
 *   <li>A restarted node takes back its own shards, and leaves the others alone for 3.6 s, so that the first one up
 *       does not replay them all. Its TLS clients wait until it has its own, for 12 s at most.
 * </ul>
 */
package io.tidewater.core.control.membership;
