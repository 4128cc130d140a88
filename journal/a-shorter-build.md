# A shorter release build

Kind: decision. Area: release. Status: current.

A release build took 12 minutes on 32 cores, where the first version took 2. Most of that ran on one core. The recorded profile names a private function by its unit of code generation,
and units are dealt anew whenever code changes, so each crate on a transaction's path is compiled as one unit. Each unit is optimised twice: once by itself, and once at the link.

These times are from a machine at a load of about 50, so compare them only with each other.

| | `sql` | The binary, with the link | Largest unit |
|---|---|---|---|
| The parser's visitor compiled once, and `syntax` and `catalog` split off | 110 s | 433 s | The binary's, 9.4 MB of code |
| Sessions compiled in `server`, and the binary in 16 units | 110 s | 186 s | `sql`, 4.7 MB |

On a quiet machine of 32 cores, one clean build of each took 667 s for 83518944, with its downloads, and **326 s** for 5f3cbdc8. At 9c24e1f0 it took 368 s. On a busier host, cfc97ab0 took 435 s and 83518944 took 758. The goal of 300 s is missed.

**We first blamed the link,** and looked for what made it slow in `sql`. Adding up the symbols of each unit showed that the binary's own was the largest, though it has only 4,000 lines. An async function is compiled in the crate that polls it.
So every session, the node's start, `verify`, `backup` and all of the lab's commands were compiled there, on one core, after all else was done.
`server` now polls what is hot, beside `node`'s own code generation, and what is left need not be one unit. The price is that `bench` keeps its part of the profile only until the command line changes.

Smaller steps, which we did not time apart: the default build leaves out the simulator, which was a second link of the same size, and SQLite, `sqlparser` and `s3s` have no line tables.

**Not taken.** Sixteen units everywhere: the profile, which is worth 15%, would go stale without a word at the next bug fix. LLVM's options for that strip only folders from a unit's name.

## SQLite's flags

`cargo install --git` does not read `.cargo/config.toml`, and libsqlite3-sys takes flags only from a variable. So that build lost the `memcmp` that lets a long comparison be stopped.

| Option | |
|---|---|
| Keep a patched copy of the library | Nine megabytes of others' code |
| Always compile SQLite in a build script of ours | A minute more for each checkout, for the lints and for the mistakes' copy |
| Refuse to build without the flags | Safe, but `cargo install` would not work |
| **Compile it again only when the flags are missing** | 69 s, beside other work. It repeats the library's own list of flags |

`a_row_of_long_comparisons_stops_when_its_time_is_up` checks the guard from outside, and `./test install` runs it on each kind of build. Such a build still lacks the recorded profile.
