#include "measuring/link_search.h"

#include "measuring/run_sweep.h"

namespace patchcensus {
namespace {

constexpr size_t least_links_to_hand_on = 1024;

// A link needs no patch's name, so the copies that are swept use that field for these flags.
// Above them is how many columns to the west a copy has moved.
constexpr Place leaves = 1;
constexpr Place is_second_copy = 2;
constexpr int flag_bits = 2;

// Takes the runs that leave out of the band. Returns them, with those near them that stay.
LabelledRuns take_runs_to_sweep(LabelledRuns& band, const MeasureContext& job, auto is_leaving) {
  std::optional<Rect> box;
  LabelledRuns swept = band;
  size_t kept = 0;
  for (LabelledRun& run : swept) {
    if (is_leaving(run)) {
      box = box_around(box.value_or(rect_of(run)), rect_of(run));
      run.patch = leaves;
    } else {
      band[kept++] = run;
      run.patch = 0;
    }
  }
  band.resize(kept);
  band.shrink_to_fit();
  const Rect near = box ? job.ruler.reach(*box, job.squared_radius) : Rect();
  std::erase_if(swept, [&](const CellRun& run) { return intersect(rect_of(run), near).empty(); });
  return swept;
}

CellRun moved_by(const CellRun& run, int64_t cols) {
  return {run.row, static_cast<int32_t>(run.col + cols), static_cast<int32_t>(run.end_col + cols)};
}

// The sweep finds a pair across the antimeridian once the eastern run has moved a turn to the west.
// On a map of over 360 degrees, each run first moves by whole turns into the westernmost one.
LabelledRuns with_moved_copies(const LabelledRuns& runs, const MeasureContext& job) {
  const Ruler& ruler = job.ruler;
  const int64_t west_end = job.frame.bounds.col;
  LabelledRuns all;
  for (const LabelledRun& run : runs) {
    const auto add = [&](int64_t cols, Place flag) {
      all.push_back({moved_by(run, -cols), run.entry,
                     run.patch | flag | static_cast<Place>(cols) << flag_bits});
    };
    const int64_t turns = ruler.turns_near(run.col - west_end, 0).first;
    add(ruler.cols_of_turns(turns), 0);
    const int64_t further = ruler.cols_of_turns(turns + 1);
    if (ruler.reach(rect_of(run), job.squared_radius).end_col() - further > west_end) {
      add(further, is_second_copy);
    }
  }
  return all;
}

LabelledRun in_place(const LabelledRun& copy) {
  return {moved_by(copy, static_cast<int64_t>(copy.patch >> flag_bits)), copy.entry};
}

}  // namespace

Result<> search_links(MeasuredPart& part, const std::vector<bool>& has_all_links, const Rect& rect,
                      bool is_last, const MeasureSet& measures, const FinalLinks& take) {
  const MeasureContext& job = measures.context();
  Halo& halo = part.halo;

  // A small patch leaves all at once, since a part that left early would leave its links waiting.
  const Rect small =
      job.ruler.reach({rect.col, rect.row + rect.rows / 2, 1, 1}, job.squared_radius);
  const auto is_leaving = [&](const LabelledRun& run) {
    if (has_all_links[run.entry]) return true;
    const Rect& box = part.entries[run.entry].facts.box;
    return (box.cols > small.cols || box.rows > small.rows) &&
           is_out_of_reach(rect_of(run), job.squared_radius, rect, job);
  };
  std::vector<LabelledRuns> sweeps;
  std::vector<uint32_t> runs_left(part.entries.size());
  for (auto& [code, band] : halo.bands) {
    LabelledRuns& swept = sweeps.emplace_back(take_runs_to_sweep(band, job, is_leaving));
    if (is_last && job.has_short_way_round()) swept = with_moved_copies(swept, job);
    for (const LabelledRun& run : swept) ++runs_left[run.entry];
  }
  std::erase_if(halo.bands, [](const auto& entry) { return entry.second.empty(); });

  LinkSet links(measures.needs().links);
  for (const PatchLink& link : halo.links) links.add(link);
  const auto hand_on_final_links = [&] {
    const auto is_done = [&](uint32_t entry) {
      return has_all_links[entry] && runs_left[entry] == 0;
    };
    std::vector<PatchLink> final = links.take_all();
    std::erase_if(final, [&](const PatchLink& link) {
      const bool waits = !is_done(link.low) && !is_done(link.high);
      if (waits) links.add(link);
      return waits;
    });
    return take(final);
  };

  const auto compare = [&](const LabelledRun& a, const LabelledRun& b) {
    if (((a.patch | b.patch) & leaves) == 0 || (a.patch & b.patch & is_second_copy) != 0) return;
    links.add(in_place(a), in_place(b), job);
  };
  size_t too_many = least_links_to_hand_on;
  Result<> taken;
  const auto on_compared = [&](const LabelledRun& run) {
    --runs_left[run.entry];
    if (links.size() < too_many) return true;
    taken = hand_on_final_links();
    too_many = std::max(least_links_to_hand_on, 4 * links.size());
    return taken.has_value();
  };
  for (const LabelledRuns& swept : sweeps) {
    sweep_close_runs(swept, job.ruler, job.squared_radius, compare, on_compared);
    TRY(taken);
  }
  TRY(hand_on_final_links());
  halo.links = links.take_all();
  std::ranges::sort(halo.links, {},
                    [](const PatchLink& link) { return std::pair{link.low, link.high}; });
  return {};
}

}  // namespace patchcensus
