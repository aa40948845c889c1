#include "analyses/regions/region_workload.h"

#include "analyses/census/census_workload.h"
#include "census/absent_classes.h"
#include "census/region_job.h"
#include "exec/merge_parts.h"
#include "exec/table_writer.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"
#include "regions/outlines.h"
#include "regions/region_warnings.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// How many bytes of compressed entries a task may pass on without storing them. At this size the
// leaves of a large job store nothing, and its leads write one or two parts each.
constexpr size_t max_inline_answer_bytes = 128 << 10;

// The same for the whole job, whose inline entries go into the result's head.
constexpr size_t max_inline_head_bytes = 1 << 20;

class RegionCensus final : public Workload {
 public:
  RegionCensus(Job job, RegionSet set, std::string output_folder,
               std::shared_ptr<const PackedMap> map, std::shared_ptr<Store> store)
      : job_(std::move(job)),
        set_(std::move(set)),
        output_folder_(std::move(output_folder)),
        map_(std::move(map)),
        store_(std::move(store)) {}

  [[nodiscard]] Territory territory(const PlanSettings& plan) const override {
    Territory territory = census_territory(map_, set_.bounds(), plan);
    territory.weight = job_.uses_index() ? 4 : 12;
    return territory;
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    return produce({.progress = [&](uint64_t cells) { watch.cells_done += cells; },
                    .abandoned = [&] { return watch.abandoned.load(); }},
                   [&](RegionSurveyor& surveyor, EntryWriter& /*entries*/) -> Result<RegionAnswer> {
                     TRY_ASSIGN(auto summary,
                                surveyor.survey(rect, surveyor.parcels_near(rect, set_.parcels())));
                     return RegionAnswer{std::move(summary)};
                   });
  }

  Result<Product> combine(const std::vector<Part>& parts,
                          const std::vector<std::string>& answers) const override {
    return produce({}, [&](RegionSurveyor& surveyor, EntryWriter& entries) -> Result<RegionAnswer> {
      RegionAnswer all;
      const auto summary_of = [&](size_t i) -> Result<RegionSummary> {
        TRY_ASSIGN(auto one,
                   decode_for(intersect(parts[i].branch.rect, set_.bounds()), answers[i]));
        all.table.insert(all.table.end(), one.table.begin(), one.table.end());
        TRY(entries.add(std::move(one.entries)));
        return std::move(one.summary);
      };
      TRY_ASSIGN(all.summary,
                 merge_parts<RegionSummary>(parts, summary_of,
                                            std::bind_front(&RegionSurveyor::join, &surveyor)));
      return all;
    });
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    TRY_ASSIGN(auto whole, decode_for(set_.bounds(), answer));
    EntryWriter writer(*store_, output_folder_);
    TRY(writer.add(std::move(whole.entries)));
    TRY(RegionSurveyor(*map_, job_, set_, sink_of(writer)).report_empty_regions());
    TRY_ASSIGN(RegionEntries entries, writer.finish(max_inline_head_bytes));
    if (!entries.has_each_once(set_.size())) return regions_lost_or_repeated();
    if (!job_.grid) {
      TRY(store_->put(output_folder_ + outlines_name, encode_outlines(set_, map_->info())));
    }
    Json document = RegionReporter(job_, map_->info(), set_.size()).rest();
    if (!job_.grid) add_warnings(warnings_about(set_), document);
    const auto absent = absent_from_map(job_, map_->info(), map_->manifest().classes);
    add_warnings(warnings_about_classes(job_, absent, nullptr), document);
    return Outcome{std::move(document), std::move(whole.table), std::move(entries)};
  }

 private:
  using Step = std::function<Result<RegionAnswer>(RegionSurveyor&, EntryWriter&)>;

  static EntrySink sink_of(EntryWriter& writer) {
    return [&](uint32_t region, std::string entry) { return writer.add(region, std::move(entry)); };
  }

  Result<Product> produce(RegionHooks hooks, const Step& step) const {
    TableWriter table(*store_, output_folder_, job_.table_form(map_->info()));
    if (job_.patches) {
      hooks.patches = [&](const std::string& region, auto patches) {
        return table.add(patches, region);
      };
      hooks.batches = [&](const std::string& region, const PatchBatch& batch) {
        return table.add(batch, region);
      };
    }
    EntryWriter entries(*store_, output_folder_);
    RegionSurveyor surveyor(*map_, job_, set_, sink_of(entries), std::move(hooks));
    TRY_ASSIGN(RegionAnswer answer, step(surveyor, entries));
    const bool is_whole = answer.summary.rect == set_.bounds();
    TRY_ASSIGN(answer.entries,
               entries.finish(is_whole ? max_inline_head_bytes : max_inline_answer_bytes));
    TRY(table.finish(answer.table));
    return Product{encode(answer), {.tiles = surveyor.tiles_labeled()}};
  }

  [[nodiscard]] Result<RegionAnswer> decode_for(const Rect& rect, std::string_view bytes) const {
    return decode_region_answer(bytes, rect, set_, map_->info());
  }

  Job job_;
  RegionSet set_;
  std::string output_folder_;
  std::shared_ptr<const PackedMap> map_;
  std::shared_ptr<Store> store_;
};

Result<RegionSet> fetch_region_set(Store& store, const std::string& key, const Rect& window) {
  return read_promised(store, key, submit_again, [&](std::string_view bytes) -> Result<RegionSet> {
    if (key.ends_with(region_set_key("", seal_of(bytes)))) return decode_region_set(bytes, window);
    return fail(Problem::damaged, "does not match its checksum");
  });
}

// An open region reaches into `rect` and beyond it, and is listed once.
void read_open_regions(Reader& in, const RegionSet& set, const MapInfo& map,
                       RegionSummary& summary) {
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    OpenRegion part{static_cast<uint32_t>(in.number_up_to(set.size() - 1))};
    const Rect& box = set.box_of(part.region);
    part.summary = read_summary(in, Job().frame(map, box));
    part.totals = read_totals(in, part.summary.rect);
    in.require(in.ok() && (summary.open.empty() || summary.open.back().region < part.region) &&
               part.summary.rect == intersect(summary.rect, box) && !summary.rect.contains(box) &&
               is_conserved(part.summary, part.totals));
    summary.open.push_back(std::move(part));
  }
}

}  // namespace

std::string encode(const RegionAnswer& answer) {
  Writer out;
  write(out, answer.summary.rect);
  out.number(answer.summary.open.size());
  for (const OpenRegion& part : answer.summary.open) {
    out.number(part.region);
    write(out, part.summary);
    write(out, part.totals, part.summary.rect);
  }
  write(out, answer.entries);
  write(out, answer.table);
  return out.take();
}

Result<RegionAnswer> decode_region_answer(std::string_view bytes, const Rect& rect,
                                          const RegionSet& set, const MapInfo& map) {
  Reader in(bytes);
  RegionAnswer answer{{rect}};
  in.require(read_rect(in) == rect);
  read_open_regions(in, set, map, answer.summary);
  answer.entries = read_region_entries(in);
  answer.entries.for_each_entry([&](const EntryInfo& entry) {
    in.require(entry.region < set.size() && !set.box_of(entry.region).empty() &&
               rect.contains(set.box_of(entry.region)));
  });
  answer.table = read_table(in);
  if (in.finished()) return answer;
  return fail(Problem::failed,
              "The regions in the rectangle {} do not add up; please report this as a bug.",
              to_string(rect));
}

std::string region_set_key(const std::string& folder, uint64_t checksum) {
  return fmt::format("{}{:016x}.regions", folder, checksum);
}

Result<std::shared_ptr<const Workload>> region_workload(const CensusOrder& order, Job job,
                                                        std::shared_ptr<const PackedMap> map,
                                                        std::shared_ptr<Store> store) {
  const Rect window = job.frame(map->info()).bounds;
  TRY_ASSIGN(RegionSet set, job.grid ? grid_of(job, map->info())
                                     : fetch_region_set(*store, order.regions_key, window));
  TRY(check_largest_result(set, job, map->manifest().classes));
  return std::make_shared<RegionCensus>(std::move(job), std::move(set), order.output_folder,
                                        std::move(map), std::move(store));
}

}  // namespace patchcensus
