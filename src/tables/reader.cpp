#include "tables/reader.h"

#include "base/trace.h"
#include "label/label_tile.h"
#include "store/read_through.h"

namespace patchcensus::tables {
namespace {

// An outage is no reason to build the tables again.
void note_failure(const Error& error, const std::string& folder) {
  if (error.problem == Problem::not_found || error.problem == Problem::damaged)
    note_bad_derived(folder);
}

auto read_sealed(Store& store, std::span<const StoreRange> objects) {
  return read_through(store, objects,
                      [](size_t, std::string_view bytes) { return is_intact(bytes); });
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
  const auto bytes = std::move(read_sealed(store, {{{own->folder + derived_head}}}).front());
  if (!bytes) note_failure(bytes.error(), own->folder);
  auto head = bytes ? decode_head(*bytes, map) : std::nullopt;
  if (bytes && !head) note_bad_derived(own->folder);
  if (!head || head->groupings.empty()) return std::nullopt;
  StoredTables tables(store, own->folder, map, std::move(*head));
  tables.code_of_class_ = codes_of(reclass, map.manifest().classes);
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

std::map<size_t, std::vector<Code>> StoredTables::legends_for_sizes() const {
  const auto has_them = [&](size_t grouping) { return head_.has_whole_sizes[grouping]; };
  const auto choices = choose_entries(head_.groupings, code_of_class_, rule_, has_them, false);
  std::map<size_t, std::vector<Code>> legends;
  for (const Choice& choice : choices.value_or(std::vector<Choice>())) {
    const Grouping& grouping = head_.groupings[choice.grouping];
    std::vector<Code>& codes =
        legends.try_emplace(choice.grouping, grouping.size(), no_data).first->second;
    for (size_t i = 0; i < code_of_class_.size(); ++i) {
      if (code_of_class_[i] == choice.code) codes[grouping.group_of_class[i]] = choice.code;
    }
  }
  return legends;
}

std::vector<StoredTables::SizesRead> StoredTables::list_sizes(
    std::span<const Rect> packs, std::vector<StoreRange>& ranges) const {
  const auto legends = legends_for_sizes();
  std::vector<SizesRead> reads;
  for (const Rect& pack : packs) {
    const auto code = map_->uniform_code(pack);
    if (code == no_data) continue;
    Rect stored = pack;
    for (int level = 0; code && level < head_.levels; ++level) {
      const Shape step{head_.side_of(level), head_.side_of(level)};
      const Rect square = intersect(tile_at(pack.col, pack.row, step), map_->info().rect());
      if (!map_->uniform_code(square)) break;
      stored = square;
    }
    for (const auto& [grouping, codes] : legends) {
      reads.push_back({pack, stored, grouping});
      ranges.push_back({folder_ + Head::name_of(Networks::whole_sizes, grouping, stored)});
    }
  }
  return reads;
}

std::vector<Summary> StoredTables::wholes_on_rims(std::span<const Rect> packs,
                                                  const Frame& frame) const {
  std::vector<StoreRange> ranges;
  const std::vector<SizesRead> reads = list_sizes(packs, ranges);
  const auto legends = legends_for_sizes();
  const auto objects = read_sealed(*store_, ranges);
  std::vector<Summary> all;
  for (size_t i = 0; i < reads.size(); ++i) {
    const auto& [pack, stored, grouping] = reads[i];
    if (!objects[i]) {
      note_failure(objects[i].error(), folder_);
      continue;
    }
    const auto networks = decode_networks(*objects[i], frame.bounds, head_.groupings[grouping],
                                          head_.seed_of(Networks::whole_sizes, grouping, stored));
    if (!networks || networks->empty()) {
      note_bad_derived(folder_);
      continue;
    }
    Findings unused;
    Summary wholes = summary_of(networks->front(), legends.at(grouping), frame, unused);
    if (wholes.open.empty()) continue;
    if (stored != pack)
      wholes = {pack, {wholes.open[0]}, label_uniform(0, pack, frame, unused).rims};
    all.push_back(std::move(wholes));
    note_route(map_->folder(), tables_kind);
  }
  return all;
}

void StoredTables::fetch_wholes_ahead(Store& store,
                                      std::span<const std::shared_ptr<const PackedMap>> maps,
                                      std::span<const std::vector<Derived>> derived,
                                      const Reclass& reclass, Connectivity rule,
                                      std::span<const Rect> packs) {
  std::vector<StoreRange> ranges;
  for (const std::vector<Derived>& of_map : derived) {
    const auto own = std::ranges::find(of_map, tables_kind, &Derived::kind);
    if (own != of_map.end()) ranges.push_back({own->folder + derived_head});
  }
  // After an outage, each head would be waited for once more.
  if (!std::ranges::all_of(read_sealed(store, ranges),
                           [](const auto& head) { return head.has_value(); }))
    return;
  ranges.clear();
  for (size_t i = 0; i < maps.size(); ++i) {
    const auto tables = maps[i] ? open(store, derived[i], *maps[i], reclass, rule) : std::nullopt;
    if (tables) tables->list_sizes(packs, ranges);
  }
  read_sealed(store, ranges);
}

}  // namespace patchcensus::tables
