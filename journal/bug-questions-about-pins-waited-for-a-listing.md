# Questions about idle pins could wait for a listing without end

Kind: bug. Area: sessions. Status: fixed.

**Found by** a model that read the code. An owner asks its clients' nodes about idle pins in rounds. For a silent node that it does not know, it lists the heartbeats, and no later round began until that was answered.

**Fix.** It waits for two seconds, and asks again in the next round.

**Test.** None. A node that makes a pin has been met, and we found no story in which it is unknown.
