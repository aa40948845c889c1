"""Bugs that the checks must catch. Each replaces a few words in one file of a scratch copy."""

from typing import NamedTuple


class Bug(NamedTuple):
    name: str
    file: str
    edits: dict  # From a text that occurs once in the file, to what takes its place.

    def planted_in(self, source):
        for old, new in self.edits.items():
            assert source.count(old) == 1, f"{self.file} has changed; plant '{self.name}' anew, near: {old}"
            source = source.replace(old, new)
        return source


BUGS = [
    Bug(
        "a part counted twice",
        "src/cluster/lead.cpp",
        {"ticket.part];\n  if (!done_ || slot.is_filled())": "ticket.part];\n  if (!done_ || run_times_.size() == slots_.size())"},
    ),
    Bug(
        "a seam subtracted twice",
        "src/merge/merge.cpp",
        {
            "patch.perimeter_faces -= faces;": "patch.perimeter_faces -= 2 * faces;",
            # So that the merge's own bookkeeping does not give it away.
            "healed_faces_ += faces;": "healed_faces_ += 2 * faces;",
        },
    ),
    Bug(
        "the wrong side of an uncut chunk",
        "src/census/whole_sizes.cpp",
        {"(takes_outside_ ? Coverage::none : Coverage::all)": "Coverage::all"},
    ),
    Bug(
        "a missed corner",
        "src/merge/merge.cpp",
        {"touch(next_a, in_second(b));": "(void)next_a; (void)b;"},
    ),
    Bug(
        "an acknowledgement before the commit",
        "src/control/admission/admission.cpp",
        {
            "committing_[job.id] = job;": "committing_[job.id] = job; submission->reply(JobStatus{job});",
            "on_answer(submission, answer);": "(void)answer;",
        },
    ),
    Bug(
        "an unfenced finish",
        "src/control/scheduling/ending.cpp",
        {"  remove_live(": "  if (ended.state == JobState::done) transaction.conditions.clear();\n  remove_live("},
    ),
    Bug(
        "a result visible before its patch table",
        "src/outputs/stored_output.cpp",
        {"return store.put(key_of(part), sealed);": "(void)store.put(key_of(part), sealed); return {};"},
    ),
    Bug(
        "a map collected because its record is absent",
        "src/control/garbage/garbage.cpp",
        {"if (!winner_is_dead) std::erase": "if (!winner_is_dead && is_result) std::erase"},
    ),
    Bug(
        "a write to another cluster's store",
        "src/store/cluster_store.cpp",
        {"if (std::ranges::count(owners, cluster_id) > 0)": "if (!owners.empty())"},
    ),
    Bug(
        "a job done before its objects are seen",
        "src/store/promised.cpp",
        {"if (keys.empty()) return {};": "if (!folder.empty()) return {};"},
    ),
]
