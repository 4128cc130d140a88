# A feed's backlog is judged by the row security of its time

Kind: check. Area: security. Status: done.

An independent test of a3d88760, run by a model, asked whether this leaks. We read the code, and think not.

A change is sent to a role without CREATE only if its table had no row security when it committed. A slot holds only what committed after it was made, and making it takes SELECT on the whole database.
So the role could have had each such row the moment that it committed, and a slow reader learns nothing that a prompt one would not. The past is different, since it reaches back to before a role had any right.
