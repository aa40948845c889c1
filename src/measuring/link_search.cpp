#include "measuring/link_search.h"

#include "base/pulse.h"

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
    put_in_tree_order(near);
    const RunTree tree(near, job_.ruler);
    std::ranges::stable_sort(leaving, {}, [&](const LabelledRun& run) { return turn(run.entry); });
    for (auto first = leaving.begin(); first != leaving.end();) {
      const uint32_t entry = first->entry;
      const auto end = std::find_if(first, leaving.end(),
                                    [&](const LabelledRun& run) { return run.entry != entry; });
      TRY(take_turn(entry, {first, end}, tree));
      first = end;
    }
    return {};
  }

  // A patch may have links from earlier merges, and no run that leaves in this one.
  Result<> finish() {
    const RunTree no_runs({}, job_.ruler);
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

  Result<> take_turn(uint32_t entry, std::span<const LabelledRun> runs, const RunTree& tree) {
    links_.begin(entry);
    const auto owner = [&](const PatchLink& link) { return first_end(link); };
    for (auto link = std::ranges::lower_bound(earlier_, entry, {}, owner);
         link != earlier_.end() && owner(*link) == entry; ++link) {
      links_.add(*link);
    }
    for (const LabelledRun& own : runs) {
      tree.for_each_near(own, job_.squared_radius, [&](const LabelledRun& other) {
        const bool is_done = has_had_turn_[other.entry] && has_all_links_[other.entry];
        if (other.entry != entry && !is_done) links_.add(own, other);
      });
    }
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
