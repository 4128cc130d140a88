# Expiry deleted pages that an acknowledged copy had pinned

Kind: bug. Area: history. Status: fixed.

**How it showed.** Several owners of a template died in a row, each with a manifest still on its way. One of those manifests was lent to a copy,
and a later owner then continued from another. When its horizon moved, it deleted objects that the lent manifest needed, and the copy could no longer be read.

**Cause.** Expiry heeded only the pins on manifests older than its base. It took every newer one for a descendant of the base, which needs nothing
that the base does not. That is false of a manifest that is off the chain.

Expiry also left out the listing of pins when it had found no uploads. But it lists only the lanes that its own chain has used, so it could
delete a pinned manifest of a deposed owner whose objects all lay in other lanes.

**Fix.** Whenever an upload is about to go, every pinned manifest is read, and keeps what it needs. The pins are listed whenever a manifest of
an earlier epoch is about to go. That costs one GET for each pinned manifest in such an expiry, and a small database one more LIST after each change of owner.

**Tests.** `a_pinned_manifest_that_is_newer_than_the_base_keeps_its_objects` and `a_pinned_manifest_is_kept_though_the_chain_has_never_had_an_object`,
in `pages/tests/history.rs`.
