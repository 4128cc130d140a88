# One lost pin let a template delete its copy's pages

Kind: bug. Area: storage. Status: fixed.

**Found by** an independent test of the tools, run by a model. The bucket lost a copy's pin, which is an empty object. Once the template was dropped, its expiry deleted the pages that the two shared. No node said anything, and to put the pin back mended nothing.

**Cause.** The pin was the only thing on the template's side that spoke of the copy.

**Fix.** From format 13 a pin has a twin under the next key, and the template heeds either. Each expiry of the copy puts a missing one back.
With both missing it stores nothing, since it may be a deposed owner whose successor has let go.

To put the pin back from its receipt alone would have been a race with the template's expiry, which a closed copy would mostly lose.

**Cost.** One more PUT for a copy, sent beside the first, and a LIST in each expiry of a copy that still shares pages.

**Tests.** `a_copy_keeps_its_pages_though_its_pins_are_lost_one_by_one`, the mistakes `pin-has-no-twin` and `lone-pin-stays-alone`, and `models/lost_pins.py`.
