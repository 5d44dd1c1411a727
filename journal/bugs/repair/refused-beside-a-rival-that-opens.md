# A restore was refused while its rival opened the buckets

A change to the append path shifted the simulator's draws, and seed 773 then failed `RestoresAreExact`: a run of a restore was told that its prefix "has been used".
No row was at risk, but the advice, to start again elsewhere, was wrong.

A run that finds the restore finished checks that each bucket has either the reservation or the new cluster's identity. It read both at once.

1. The late run reads the identity, which is not there yet. Its read of the reservation gets no answer.
2. The rival stores the identity, and then replaces the reservation.
3. The read is tried again, and finds no reservation.

One of the two was there at every moment. They are now read against the order in which they change: the reservation first, and the identity only after it. `DestinationTest` holds the first read until the rival is done.
