"""Verdicts as text: the counts, what each kind of fault cost, and what was broken."""

from collections import Counter, defaultdict
from statistics import median

CALM = "none"
EXAMPLES = 5


def faults_that_hit(verdicts):
    return sum(episode["hit"] and episode["kind"] != CALM
               for verdict in verdicts for episode in verdict["episodes"])


def _never_hit(verdicts):
    """Such a fault has tested nothing."""
    episodes = [episode for verdict in verdicts for episode in verdict["episodes"]]
    kinds = {e["kind"] for e in episodes} - {e["kind"] for e in episodes if e["hit"]} - {CALM}
    return [f"Never hit its job: {', '.join(sorted(kinds))}."] if kinds else []


def _waits_table(verdicts):
    """A target job's extra wait is over the median of its own cluster's unharmed targets."""
    by_kind = defaultdict(list)
    for verdict in verdicts:
        calm = [episode["wait"] for episode in verdict["episodes"] if episode["kind"] == CALM]
        for episode in verdict["episodes"]:
            if episode["hit"] and calm:
                extra = episode["wait"] - median(calm)
                by_kind[episode["kind"]].append({**episode, "extra": extra})
    if by_kind:
        yield ("| Fault | Episodes | Jobs in flight | Extra wait, median (s) | Worst (s) "
               "| Ended only after repair | Worst after repair (s) |\n|---" + "|--:" * 6 + "|")
    for kind, episodes in sorted(by_kind.items()):
        extra = [episode["extra"] for episode in episodes]
        yield (f"| {kind} | {len(episodes)} | {sum(e['jobs'] for e in episodes)} "
               f"| {median(extra):.2f} | {max(extra):.2f} "
               f"| {sum(e['outlasted'] for e in episodes)} "
               f"| {max(e['after_repair'] for e in episodes):.2f} |")


def violations_text(verdict):
    return "\n".join(
        f"BROKEN {check}, {len(breaches)} times, in {verdict.get('folder', 'this history')}:\n"
        + "\n".join(f"  {breach}" for breach in breaches[:EXAMPLES])
        for check, breaches in verdict["violations"].items())


def report(verdicts):
    counts = sum((Counter(verdict["counts"]) for verdict in verdicts), Counter())
    counts["faults that hit their job"] = faults_that_hit(verdicts)
    skipped = {line for verdict in verdicts for line in verdict.get("skipped", [])}
    broken = [violations_text(verdict) for verdict in verdicts if verdict["violations"]]
    return "\n".join([*_waits_table(verdicts), "",
                      ", ".join(f"{name}: {count:,}" for name, count in counts.items()),
                      *(line for verdict in verdicts for line in verdict["sharing"]),
                      *sorted(skipped), *_never_hit(verdicts),
                      *(broken or ["Every promise held."])])
