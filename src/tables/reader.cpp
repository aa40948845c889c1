#include "tables/reader.h"

#include "base/trace.h"
#include "store/read_through.h"

namespace patchcensus::tables {
namespace {

// An outage is no reason to build the tables again.
void note_failure(const Error& error, const std::string& folder) {
  if (error.problem == Problem::not_found || error.problem == Problem::damaged)
    note_bad_derived(folder);
}

}  // namespace

// Ranges of tables, which are listed first and then read together.
class StoredTables::Reads {
 public:
  explicit Reads(const StoredTables& tables) : tables_(tables) {}

  // Returns its number.
  size_t add(size_t landscape, size_t grouping, const Rect& rect, TableRange range) {
    ranges_.push_back({tables_.folder_ + tables_.head_.name_of(landscape, grouping, rect),
                       range.offset, range.size_bytes});
    seeds_.push_back(tables_.head_.seed_of(landscape, grouping, rect));
    return ranges_.size() - 1;
  }

  void read_all() {
    got_ = read_through(*tables_.store_, ranges_, [this](size_t i, std::string_view bytes) {
      return bytes.size() == ranges_[i].size_bytes && is_sound(bytes, ranges_[i].offset, seeds_[i]);
    });
  }

  // What `decode` makes of that range.
  template <class Decode>
  auto take(size_t range, const Decode& decode) const -> decltype(decode("")) {
    if (!got_[range]) {
      note_failure(got_[range].error(), tables_.folder_);
      return std::nullopt;
    }
    auto decoded = decode(*got_[range]);
    if (!decoded) note_bad_derived(tables_.folder_);
    return decoded;
  }

 private:
  const StoredTables& tables_;
  std::vector<StoreRange> ranges_;
  std::vector<uint64_t> seeds_;
  std::vector<Result<std::string>> got_;
};

std::optional<StoredTables> StoredTables::open(Store& store, std::span<const Derived> derived,
                                               const PackedMap& map, const Reclass& reclass,
                                               Connectivity rule) {
  const auto own = std::ranges::find(derived, tables_kind, &Derived::kind);
  if (own == derived.end()) return std::nullopt;
  const auto bytes = std::move(
      read_through(store, {{{own->folder + derived_head}}}, [](size_t, std::string_view head) {
        return is_intact(head);
      }).front());
  if (!bytes) note_failure(bytes.error(), own->folder);
  auto head = bytes ? decode_head(*bytes, map) : std::nullopt;
  if (bytes && !head) note_bad_derived(own->folder);
  if (!head || head->groupings.empty()) return std::nullopt;
  StoredTables tables(store, own->folder, map, std::move(*head));
  for (const Code code : map.manifest().classes)
    tables.code_of_class_.push_back(reclassed(reclass, code));
  tables.rule_ = rule;
  return tables;
}

// The job's classes may come from different groupings. The counts come from the first.
std::vector<std::optional<LandscapeTotals>> StoredTables::totals_of(
    std::span<const size_t> landscapes) const {
  struct Wanted {
    size_t front = 0;
    std::vector<std::pair<Choice, size_t>> entries;
  };
  Reads reads(*this);
  std::map<size_t, Wanted> all;
  for (size_t i = 0; i < landscapes.size(); ++i) {
    const TabledLandscape& landscape = head_.landscapes[landscapes[i]];
    const auto choices =
        choose_entries(head_.groupings, code_of_class_, rule_,
                       [&](size_t grouping) { return landscape.layouts[grouping].has_table(); });
    if (!choices || !landscape.layouts.front().has_table()) continue;
    all[i].front = reads.add(landscapes[i], 0, landscape.box, landscape.layouts.front().front());
    for (const Choice& each : *choices) {
      const Grouping& grouping = head_.groupings[each.grouping];
      if (const auto slot = landscape.layouts[each.grouping].slot_of(each.set, grouping))
        all[i].entries.emplace_back(each,
                                    reads.add(landscapes[i], each.grouping, landscape.box, *slot));
    }
  }
  if (!all.empty()) reads.read_all();
  const auto put_together = [&](const Rect& box,
                                const Wanted& wanted) -> std::optional<LandscapeTotals> {
    const auto front = reads.take(wanted.front, [&](std::string_view bytes) {
      return decode_front(bytes, box, head_.groupings.front());
    });
    if (!front) return std::nullopt;
    LandscapeTotals whole{.cells_inside = front->counts.cells_inside};
    front->counts.add_to(whole.totals, box, code_of_class_);
    for (const auto& [choice, range] : wanted.entries) {
      const auto entry =
          reads.take(range, [&](std::string_view bytes) { return decode_entry(bytes, box); });
      if (!entry) return std::nullopt;
      add_entry(*entry, choice.code, choice.digest, whole.totals);
    }
    if (is_conserved({box}, whole.totals)) return whole;
    note_bad_derived(folder_);
    return std::nullopt;
  };
  std::vector<std::optional<LandscapeTotals>> totals(landscapes.size());
  for (const auto& [i, wanted] : all) {
    totals[i] = put_together(head_.landscapes[landscapes[i]].box, wanted);
    if (totals[i]) note_route(map_->folder(), tables_kind);
  }
  return totals;
}

}  // namespace patchcensus::tables
