# N550: The history check could ask for a ticket of 0.2 that has no origin to be finished

**Found by** a whole run of CI, in `test_the_history_check_holds_through_the_upgrade`: a saved ticket got `bad_ticket` after the upgrade.

**Cause.** A node of 0.2 leaves the origin out of its seals until it knows that no node of 0.1 is left, and one had just been started again. Since K116's fix such a ticket is refused, as the changelog says. The check still required every saved ticket to succeed, which fails only if it draws one from those seconds.

**Fix.** That one refusal is allowed, in a run whose upgrade stops every node, for a ticket without an origin. In return every other seal must give an origin.
My first version also excused a rolling upgrade from 0.3, which a second model's reading caught.
A third found that the table routes recorded no origin, so a route that dropped one would have been excused. They record it now, and the judge's tests cover the excuse.

**Test.** The failed run's record now passes. The judge's own tests gain "a seal gives no origin", and "a saved ticket is forgotten" is still caught.

**Cost.** None in the product. A ticket that 0.2 sealed at such a time must be taken again after the upgrade.
