# Dropping a damaged template destroyed its sound copies

Kind: bug. Area: history. Status: fixed.

**How it showed.** The bucket lost a template's manifest, which a copy had pinned. The copy had a manifest of its own, and was sound. The template could not be opened,
so it was dropped. Its pages then expired, and the copy could no longer be read. A template that lost an older, pinned manifest would have done the same with no drop.

**Cause.** Expiry reads a pinned manifest to learn what to spare. It took one that was gone for a pin that had come too late, and spared nothing.

**Fix.** If such a pin still has its receipt, every upload of that manifest's epoch or an earlier one is spared, until the pin goes or the manifest is restored.
A pin that did come too late now holds those too, until its fork deletes it. Only such a pin costs requests: a LIST and a GET.

**Test.** `a_copy_keeps_its_pages_though_the_manifest_that_it_pinned_is_lost`, in `sim/tests/lost_objects.rs`.

This fix hid the deliberate mistake `vouch-during-expiry`, which deletes a pinned manifest, since the copy's pages now survive that. Its story therefore also checks that the manifest is kept.
