# COPY refused `QUOTE E'\b'`

Kind: bug. Area: sql. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

**How it showed.** `COPY ... (FORMAT csv, QUOTE E'\b')` and `DELIMITER E'\x01'` got 0A000, though they are the usual way to load a file whose fields are not quoted.

**Cause.** The scanner reads COPY's options, and knew only five escapes. It left the rest to the parser, which never sees those options.

**Fix.** `syntax/src/cursor.rs` reads `\b`, `\f`, and every octal, hexadecimal or `\u` escape of an ASCII character. Settings and the messages of `RAISE` gain them too. It costs nothing.

**Test.** "COPY takes a control character as an escape", in `answers/cases/turns.sql`.
