# A list compares editions, and claims no idle group

Kind: decision. Area: ownership. Status: current.

`pg_database` takes two censuses that must agree. With [a million databases](a-million-databases.md), each carried every name, so beside CREATEs they seldom did. And a cold list claimed all 4,096 groups, at five requests each.

| Change | What it gains |
|---|---|
| A group has an *edition*, which ends with any CREATE or DROP. A later census gets names only from groups whose edition has ended | With 40,000 on four nodes, a second list took 0.57 s where it had taken 1.6, and one beside creators 1.8 s where it had taken 3.7. The load average was 30, and had been 30 to 110 |
| A group whose holder is gone is listed from its directory and the sealed log. The next census only checks that no later lease is listed | About 5,000 requests for a cold list, where claims take 20,000. The nodes' processor time fell from 11.0 s to 5.8 |

These are single runs of a development build. **The goal of 1 s for a cold list is not shown:** it took 10.5 s before and 7.2 s after, on five cores that others were using, at load averages of 37 and 56. The million were not listed again.

Later, the list's own database came to be opened during the first census, and not after it. On a quiet machine, a cold list of 40,000 then took 0.76 s, where an earlier build had taken 1.19. Those are single runs.

The second change has a price. While groups stay unclaimed, each list needs 512 LISTs, and a repeated one took 2.7 s of processor time where it had taken 0.9.

**Not built: claiming every group as soon as a cluster starts.** No list would ever be cold. But a node that starts ten seconds before the others would take all the groups, and give them up only slowly once the load came.

`a_deposed_owner_is_asked_for_a_new_name` had a list make the claim, and so went astray in every seed. It now waits for the claim that a node makes unasked.
