//! Storms in which every table is a heap. That choice is the process's, so they have this file to themselves.

use std::ops::ControlFlow;

use sim::Story;

#[test]
fn the_promises_hold_in_storms_over_heaps() {
    sql::make_every_table_a_heap();
    for (name, seeds) in [("storm", 0..60), ("storm_of_copies", 0..10)] {
        Story::named(name).unwrap().sweep(seeds, 4, |report| {
            if let Err(failure) = report.result {
                panic!("cargo run -p sim -- --only-heaps --story {name} --seed {}\n{failure}", report.seed);
            }
            ControlFlow::Continue(())
        });
    }
}
