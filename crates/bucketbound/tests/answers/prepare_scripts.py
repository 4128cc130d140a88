#!/usr/bin/env python3
"""Prepares PostgreSQL's regression scripts for the `scripts` test, by writing their data files into them.

    prepare_scripts.py POSTGRESQL/src/test/regress FOLDER

`fetch_scripts` does that with Debian's sources, and `./test scripts` runs the result.
"""

import re
import sys
from pathlib import Path

LOAD = re.compile(r"\\set filename :abs_srcdir '/(data/\w+\.data)'\n(COPY \w+ FROM) :'filename';\n")

source, folder = map(Path, sys.argv[1:])
(folder / "sql").mkdir(parents=True, exist_ok=True)
for script in sorted((source / "sql").glob("*.sql")):
    # Latin-1 keeps every byte, whatever the script's encoding.
    text = LOAD.sub(
        lambda load: f"{load[2]} stdin;\n{(source / load[1]).read_text('latin-1')}\\.\n",
        script.read_text("latin-1"),
    )
    if script.stem.startswith("collate."):
        # Scripts run at once, and a role belongs to the whole server. Three of them would share this one.
        text = text.replace("regress_test_role", "regress_" + script.stem.replace(".", "_"))
    place = folder if script.stem == "test_setup" else folder / "sql"
    (place / script.name).write_text(text, "latin-1")
