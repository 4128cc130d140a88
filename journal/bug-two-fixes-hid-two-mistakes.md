# Two fixes hid two deliberate mistakes

Kind: bug. Area: testing. Status: fixed.

`every_deliberate_mistake_is_caught` found that no seed noticed them any more. Neither was a fault of a node.

| Mistake | Why it went unnoticed | Fix |
|---|---|---|
| `procedure-in-pieces` | A call now has one timeout for all its errands. The mistake's commit used that up, so the call failed before it had paid | The mistake gives the call its time again, as a real COMMIT does |
| `pin-without-trace` | The [look at names that never committed](bug-pages-of-a-name-that-never-committed-stayed.md) now finds the pin too, after 65 to 89 s and not 5. The story waited 280 | The story also wants the pin gone within 28 s |
