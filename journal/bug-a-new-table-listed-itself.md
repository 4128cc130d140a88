# A table that was made from the catalogs listed itself

Kind: bug. Area: sql. Status: fixed.

`CREATE TABLE census AS SELECT ... FROM pg_class` stored one row more than in PostgreSQL: its own. So did a new materialized view.

The table was declared before its query ran, and the catalogs are views of the declarations. The query now runs against a catalog without it.
"A table that is made from the catalog does not list itself" in `answers/cases/regression.sql` shows it.
