# L51: a cylindrical map that 0.2.0 imported kept its wrong numbers

Found by a tester of [N50 and N51](n50-cylindrical-maps.md).

**How it showed.** `enn_mn` was 39,428 km on the old import and 647 km on its file. `change` between an old and a new import of one file reported that difference.

**Cause.** The manifest's old flags were believed.

**Fix.** Reading a manifest works out `wraps`, `turn_cols` and the warning from its CRS and grid. A node cannot load PROJ, so `period_in_wkt` has the formulas of the cylindrical projections.
Of 2,142 CRSs that were tried, 584 are cylindrical. The formulas agree with PROJ to twelve digits on 575, and give zero on all the rest.

**Tests.** `test_l51_*`, on folders that 0.2.0 wrote, and `ProjectionPeriod.*`.

**Cost.** A list of projections to keep. PROJ must be asked if the projection is not on the list, or its PROJ string picks a sphere by an option such as `+R_V`, or has both `+R_A` and `+k` ([R53](r53-earlier-imports-in-unusual-crss.md)).

**Attacked.** A tester compared files with their old and new imports in four projections, at twelve widths and with three jobs each. It held.
