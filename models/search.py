"""Visits every state that a model can reach, and reports the shortest way to a bad one.

A model has a `start` state, `steps(state)`, which yields (what happens, the next state), and
`fault(state, is_last)`, which says what is wrong with a state, if anything is.
"""

import collections
import concurrent.futures
import sys


def search(model):
    """Returns how many states were seen, and the story of a fault, or None."""
    came_from = {model.start: None}
    frontier = collections.deque(came_from)
    while frontier:
        state = frontier.popleft()
        successors = list(model.steps(state))
        if fault := model.fault(state, is_last=not successors):
            story = [f"WRONG: {fault}"]
            while came_from[state]:
                state, event = came_from[state]
                story.insert(0, event)
            return len(came_from), story
        for event, successor in successors:
            if successor not in came_from:
                came_from[successor] = (state, event)
                frontier.append(successor)
    return len(came_from), None


def main(model, cases, mistakes):
    """Every case must hold, and every mistake must be caught in the case that it names.

    With names as arguments, runs only those, and prints how each mistake goes wrong.
    """
    names = sys.argv[1:] or [*cases, *mistakes]
    models = [model(cases[it], None) if it in cases else model(cases[mistakes[it][0]], it) for it in names]
    passed = True
    with concurrent.futures.ProcessPoolExecutor(6) as pool:
        for name, (states, story) in zip(names, pool.map(search, models)):
            if name in cases:
                result = "FAILS" if story else "holds"
            else:
                result = f"{'caught' if story else 'NOT CAUGHT'} ({mistakes[name][1]})"
            print(f"{name:24} {states:7,} states, {result}")
            if story and (name in cases or sys.argv[1:]):
                print("".join(f"    {event}\n" for event in story))
            passed &= bool(story) == (name in mistakes)
    sys.exit(0 if passed else 1)
