#include "measuring/link_search.h"

#include "base/called_off.h"
#include "base/resting_place.h"
#include "base/shortcuts.h"

namespace patchcensus {
namespace {

// Takes the runs that leave out of the band, and appends them to `leaving`. Returns them together
// with those near them that stay.
LabelledRuns take_runs(LabelledRuns& band, const MeasureContext& job, auto is_leaving,
                       LabelledRuns& leaving) {
  std::optional<Rect> box;
  LabelledRuns near = band;
  std::erase_if(band, [&](const LabelledRun& run) {
    if (!is_leaving(run)) return false;
    box = box_around(box.value_or(rect_of(run)), rect_of(run));
    leaving.push_back(run);
    return true;
  });
  band.shrink_to_fit();
  const Rect reach = box ? job.ruler.reach(*box, job.squared_radius) : Rect();
  std::erase_if(near, [&](const CellRun& run) { return intersect(rect_of(run), reach).empty(); });
  return near;
}

// Both patches may have found a link.
void keep_shortest(std::vector<PatchLink>& links) {
  std::ranges::sort(links);
  const auto is_same_pair = [](const PatchLink& a, const PatchLink& b) {
    return a.low == b.low && a.high == b.high;
  };
  links.erase(std::unique(links.begin(), links.end(), is_same_pair), links.end());
}

// Finds the runs in a window by one bisection in each of its rows.
class RunsByRow {
 public:
  // Requires: they are in row-major order.
  RunsByRow(LabelledRuns runs, const MeasureContext& job) : runs_(std::move(runs)), job_(job) {
    for (size_t i = 0; i < runs_.size(); ++i) {
      if (i == 0 || runs_[i].row != runs_[i - 1].row) rows_.push_back({runs_[i].row, i});
      ++rows_.back().count;
      end_cols_.push_back(runs_[i].end_col);
    }
    next_patch_.assign(runs_.size(), runs_.size());
    for (size_t i = runs_.size(); i-- > 1;) {
      next_patch_[i - 1] = runs_[i].entry != runs_[i - 1].entry ? i : next_patch_[i];
    }
  }

  // `window` is as Ruler::reach gives it. It leaves out the entry `own`, and some runs may come
  // twice.
  void for_each_in(const Rect& window, uint32_t own, auto visit) const {
    const Rect& bounds = job_.frame.bounds;
    if (window.cols >= job_.ruler.rounded_turn_cols()) {
      return look_in({bounds.col, window.row, bounds.cols, window.rows}, own, visit);
    }
    const auto [first, last] =
        job_.ruler.turns_near(bounds.col - window.end_col(), bounds.end_col() - window.col);
    for (int64_t turns = first; turns <= last; ++turns) {
      const int64_t col = window.col + job_.ruler.cols_of_turns(turns);
      const Rect part = intersect({col, window.row, window.cols, window.rows}, bounds);
      if (!part.empty()) look_in(part, own, visit);
    }
  }

 private:
  struct Row {
    int64_t number = 0;
    size_t first = 0;
    size_t count = 0;
  };

  void look_in(const Rect& window, uint32_t own, auto& visit) const {
    for (auto row = std::ranges::lower_bound(rows_, window.row, {}, &Row::number);
         row != rows_.end() && row->number < window.end_row(); ++row) {
      // A coast may have thousands of rows within reach that hold nothing but itself.
      if (const size_t next = next_patch_[row->first];
          next >= row->first + row->count && runs_[row->first].entry == own) {
        if (next == runs_.size() || runs_[next].row >= window.end_row()) return;
        row = std::ranges::lower_bound(row, rows_.end(), runs_[next].row, {}, &Row::number);
      }
      size_t i = row->first;
      for (size_t left = row->count; left > 1; left -= left / 2) {  // It has no branch on the runs.
        i += left / 2 & (0 - size_t{end_cols_[i + left / 2 - 1] <= window.col});
      }
      i += end_cols_[i] <= window.col ? 1 : 0;
      while (i < row->first + row->count && runs_[i].col < window.end_col()) {
        if (runs_[i].entry == own) {
          i = next_patch_[i];
        } else {
          visit(runs_[i++]);
        }
      }
    }
  }

  LabelledRuns runs_;
  const MeasureContext& job_;
  std::vector<Row> rows_;
  std::vector<int32_t> end_cols_;
  std::vector<uint32_t> next_patch_;  // For each run, the next that is of another patch.
};

class LinkSearch {
 public:
  LinkSearch(Halo& halo, const std::vector<bool>& has_all_links, const MeasureSet& measures,
             const FinalLinks& take)
      : has_all_links_(has_all_links),
        job_(measures.context()),
        take_(take),
        waiting_(halo.links),
        earlier_(std::exchange(halo.links, {})),
        links_(has_all_links.size(), measures.needs().links, job_),
        has_had_turn_(has_all_links.size()) {
    std::ranges::sort(earlier_, {}, [&](const PatchLink& link) { return first_end(link); });
  }

  // `near` are of the same band as `leaving`, and include those.
  Result<> search(LabelledRuns leaving, LabelledRuns near) {
    const RunsByRow others(std::move(near), job_);
    std::ranges::stable_sort(leaving, {}, [&](const LabelledRun& run) { return turn(run.entry); });
    for (auto first = leaving.begin(); first != leaving.end();) {
      const uint32_t entry = first->entry;
      const auto end = std::find_if(first, leaving.end(),
                                    [&](const LabelledRun& run) { return run.entry != entry; });
      TRY(take_turn(entry, {first, end}, others));
      first = end;
    }
    return {};
  }

  // A patch may have links from earlier merges, and no run that leaves in this one.
  Result<> finish() {
    const RunsByRow no_runs({}, job_);
    for (const PatchLink& link : earlier_) {
      if (!has_had_turn_[first_end(link)]) TRY(take_turn(first_end(link), {}, no_runs));
    }
    keep_shortest(waiting_);
    return {};
  }

 private:
  // The patches that have all their links go first, so that nobody holds a link for them.
  [[nodiscard]] std::pair<bool, uint32_t> turn(uint32_t entry) const {
    return {!has_all_links_[entry], entry};
  }
  [[nodiscard]] uint32_t first_end(const PatchLink& link) const {
    return std::min(turn(link.low), turn(link.high)).second;
  }

  // Runs of a patch that lie close together share one search.
  void look_round(std::span<LabelledRun> runs, const RunsByRow& others) {
    constexpr int32_t side = 16;
    const auto square_of = [](const CellRun& run) {
      return place_of(run.col / side, run.row / side);
    };
    const bool is_small = runs.size() <= side;
    if (!is_small) std::ranges::sort(runs, {}, square_of);
    for (auto first = runs.begin(), end = first; first != runs.end() && !is_called_off();
         first = end) {
      rest_if_due();
      Rect box = rect_of(*first);
      for (; end != runs.end() && (is_small || square_of(*end) == square_of(*first)); ++end) {
        box = box_around(box, rect_of(*end));
      }
      if (end - first > 1) {
        note_taken(is_small ? Shortcut::search_shared_by_a_patch
                            : Shortcut::search_shared_by_a_square);
      }
      others.for_each_in(
          job_.ruler.reach(box, job_.squared_radius), first->entry, [&](const LabelledRun& other) {
            const bool is_done = has_had_turn_[other.entry] && has_all_links_[other.entry];
            if (!is_done) links_.add({first, end}, box, other);
          });
    }
  }

  Result<> take_turn(uint32_t entry, std::span<LabelledRun> runs, const RunsByRow& others) {
    links_.begin(entry);
    const auto owner = [&](const PatchLink& link) { return first_end(link); };
    for (auto link = std::ranges::lower_bound(earlier_, entry, {}, owner);
         link != earlier_.end() && owner(*link) == entry; ++link) {
      links_.add(*link);
    }
    look_round(runs, others);
    TRY(check_still_wanted());
    has_had_turn_[entry] = true;
    show_life();
    if (has_all_links_[entry]) return take_(links_.all());
    std::ranges::copy(links_.all(), std::back_inserter(waiting_));
    return {};
  }

  const std::vector<bool>& has_all_links_;
  const MeasureContext& job_;
  const FinalLinks& take_;
  std::vector<PatchLink>& waiting_;
  std::vector<PatchLink> earlier_;  // By the end whose turn comes first.
  LinksOfPatch links_;
  std::vector<bool> has_had_turn_;
};

}  // namespace

Result<> search_links(MeasuredPart& part, const std::vector<bool>& has_all_links, const Rect& rect,
                      const MeasureSet& measures, const FinalLinks& take) {
  const MeasureContext& job = measures.context();
  const auto is_leaving = [&](const LabelledRun& run) {
    return has_all_links[run.entry] ||
           is_out_of_reach(job.ruler.reach(rect_of(run), job.squared_radius), job.squared_radius,
                           rect, job);
  };
  LinkSearch search(part.halo, has_all_links, measures, take);
  for (auto& [code, band] : part.halo.bands) {
    LabelledRuns leaving;
    LabelledRuns near = take_runs(band, job, is_leaving, leaving);
    TRY(search.search(std::move(leaving), std::move(near)));
  }
  std::erase_if(part.halo.bands, [](const auto& entry) { return entry.second.empty(); });
  return search.finish();
}

}  // namespace patchcensus
