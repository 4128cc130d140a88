# A stream never stored its position again once its node had been replaced

Kind: bug. Area: history. Status: fixed.

The simulator found it, in `a_storm_is_fed`, just after writes to a slot had been made to insist. A consumer could not have its slot back for a minute.

A request from before its node was replaced may write nothing, and a stream is one long request. So every write to its slot was refused. That had been ignored, which would have left the slot to fall behind and be lost. Now it was retried.

A stream's writes count only while it holds the slot, so none can come too late. It now begins a new request for each. Nor is that refusal retried anywhere.

The test is `a_stream_whose_node_was_replaced_stores_its_position_and_lets_go_of_its_slot`.
