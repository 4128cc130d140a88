# Splitting the `sql` crate

Kind: decision. Area: sql. Status: current.

`sql` was the longest step of every build, and stored code was about to add thousands of lines to it. Two crates came out from under it:

- `syntax` has what needs only text and syntax trees.
- `catalog` has a database's definitions and their stored form.

Both are under the test against import cycles, in `crates/node/tests/tidy.rs`.

sqlparser's visitor is generic, so each of our ten walkers had its own copy of the walk over every kind of node. `syntax::walk` now has one copy for shared walks and one for
mutable ones, and walkers are called through `dyn`. What these two changes save in build time was not measured apart from the others of that day.

## What is left

What remains of `sql` is not under that test: about 99 of its files form one cycle. Breaking it means moving types between files, which could not be done while the binder and
the runner were being rewritten. Stored code adds to it by nature, since running a statement may bind another.

The tree of definitions and its reader stayed in `sql` on purpose. While the tree is private to the crate, a clause that is read and then ignored is a dead field, and the compiler says so.
