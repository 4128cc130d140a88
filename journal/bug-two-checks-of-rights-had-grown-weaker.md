# Two checks of rights had grown weaker

Kind: bug. Area: testing. Status: fixed.

A review of the tests found both.

- `audit/isolation.py` masked the totals in a role's own row of `pg_stat_database`, so a neighbour's work could have leaked into them. It now also compares the whole row before and after that work.
- The mistake `rights-outlast-a-cut` had moved to the marks of revokes, and nothing guarded the rule that holds until an upgrade is finished: a node that is cut off must not trust its copy of the roles.
  `cached_rights_outlast_an_outage_but_not_a_cut` tests it. Its backend is a stand-in, so how a node judges that it is cut off is not covered.
