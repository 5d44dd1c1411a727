# An old node's deletion could follow an accepted loss

[A trash list's fate](../../decisions/repair/a-trash-list-has-one-fate.md) tells `accept-loss` that a deletion may be under way. Nodes of formats 1 and 2 store none, so one that was paused amid a list could delete a file that was in use again.

The command now treats each list in an old envelope that is due as if a node had begun it. If the lost part may have filed that list, it refuses and names `restore`.
Having the upgrade store fates for those lists would cost a write for each, and miss a loss that is accepted before the upgrade.

The refusal comes even if no old node is alive, since nothing can show that. It ends once the old lists are gone, a `retention` after the upgrade. Whether a list is due is judged by the command's clock:
refusing those that are not would turn away most losses in an old bucket. `RepairTest` has both formats.
