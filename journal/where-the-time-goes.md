# Where the time goes

`bench/atlas.py` and `bench/continent_phases.py` take the figures for this page.
