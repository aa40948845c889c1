# I11: ◐ beside a left-out class took all the left-out classes

Found by an outside reviewer of 0.2.0.

**How it showed.** The group "Class 1" had the cells of classes 1 and 2.

**Cause.** The group of a left-out class is undefined, which equals that of every other one.

**Fix.** Classes come along only if there is a group.

**Tests.** "a class that was left out is set against the rest alone", and the case of I11.

**Cost.** None.

**Second reader.** Classes that were left out by name, by `*` and by a list of groups: held.
