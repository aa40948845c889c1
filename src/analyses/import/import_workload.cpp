#include "analyses/import/import_workload.h"

#include "analyses/analysis.h"
#include "analyses/even_shards.h"
#include "analyses/import/description_limits.h"
#include "analyses/import/import_job.h"
#include "analyses/import/noted_source.h"
#include "analyses/import/packed_upload.h"
#include "analyses/import/uploaded_geotiff.h"
#include "analyses/import/url_source.h"
#include "census/imported_map.h"
#include "census/overlay_codes.h"
#include "edits/corrected_map.h"
#include "grid/band_scale.h"
#include "grid/fill_inquiry.h"
#include "grid/grid_bytes.h"
#include "packed/write_map.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

// Writing a pack takes longer than counting one. But a planet is cut into the very leaves of its
// census: any member of a pool may write a leaf, and the first job must find all of that leaf's
// packs in one cache.
constexpr double cost_of_writing_a_cell = 4.0 / (pack_side * pack_side);

// The whole earth at 10 m has 550,000. The list of this many takes about 50 MB of memory.
constexpr size_t max_packs_on_a_cluster = 600'000;

// A temporary copy is compressed less well than packs are, so it may be several times as large.
uint64_t most_spool_bytes(const Order& order) {
  return (64 << 20) + 16 * std::min(order.max_stored_bytes, UINT64_MAX / 32);
}

Result<std::shared_ptr<const CellSource>> open_burns(const Json& source, const CellSource& old_map,
                                                     const std::shared_ptr<Store>& store,
                                                     const WorkerCache& cache) {
  TRY_ASSIGN(const Job job, job_of_import(source));
  std::vector<OverlayChoice> overlays = overlays_of(job);
  for (size_t i = 0; OverlayChoice & each : overlays) {
    TRY_ASSIGN(each.cells, open_imported_map(store, source.at("overlays").at(i++), cache.files));
    TRY(check_codes_of_overlay(each, codes_of(*each.cells)));
  }
  return with_changes(corrections_from(old_map.info(), {}, {}, no_data), overlays, {}, job.reclass,
                      codes_of(old_map));
}

Result<std::shared_ptr<const CellSource>> open_source(const Order& order,
                                                      const std::shared_ptr<Store>& store,
                                                      const S3Sources& s3, uint64_t memory_bytes,
                                                      const WorkerCache& cache) {
  const Json source = Json::parse(order.request);
  if (source.contains("files")) {
    return open_uploaded_geotiff(source, store, memory_bytes, most_spool_bytes(order));
  }
  if (source.contains("from")) {
    TRY_ASSIGN(std::shared_ptr<const CellSource> old_map,
               open_imported_map(store, source["from"].at("folder"), cache.files));
    TRY_ASSIGN(auto corrections, source.contains("upload")
                                     ? open_packed_upload(store, source["upload"])
                                     : open_burns(source, *old_map, store, cache));
    TRY(check_same_grid(old_map->info(), corrections->info()));
    return corrected(std::move(old_map), std::move(corrections));
  }
  if (source.contains("upload")) return open_packed_upload(store, source.at("upload"));
  if (source.contains("synth")) {
    const Json& synth = source.at("synth");
    SynthSpec spec{.shape = {synth.at("size").at(0), synth.at("size").at(1)}};
    spec.preset = synth.value("preset", spec.preset);
    spec.seed = synth.value("seed", spec.seed);
    if (synth.contains("year")) spec.year = synth.at("year").get<int>();
    return open_synthetic(spec);
  }
  TRY_ASSIGN(StrangersSource url, url_source_of(source, s3, memory_bytes));
  url.options.spool_bytes = most_spool_bytes(order);
  if (source.contains("like")) {
    TRY_ASSIGN(const auto like, open_imported_map(store, source["like"].at("folder")));
    url.options.onto = {like->info().crs_wkt, 0, like->info().transform, like->info().shape};
  }
  return open_url_source(url, order.carried, *store);
}

// Only an upload says at no cost where it is uniform. Other sources know only their gaps.
bool is_gap(const std::shared_ptr<const CellSource>& source, const Rect& rect) {
  const bool is_upload = dynamic_cast<const PackedMap*>(source.get()) != nullptr;
  return is_upload ? source->uniform_code(rect).has_value() : source->is_gap(rect);
}

struct Answer {
  PackList packs;
  std::set<Code> stored;  // The source's own classes, if a reclass hides them.
  TileSearch tiles;
};

Result<Answer> decode_answer(std::string_view bytes, Shape map) {
  Reader in(bytes);
  Answer answer{read_pack_list(in), {}, TileSearch::read(in, map)};
  while (in.ok() && !in.at_end()) answer.stored.insert(read_code(in));
  if (in.finished()) return answer;
  return fail(Problem::failed, "A worker sent a malformed list of packs; please report this bug.");
}

Product product_of(const PackList& packs, const auto& stored, const TileSearch& tiles) {
  Writer out;
  write(out, packs);
  tiles.write(out);
  for (const Code code : stored) write_code(out, code);
  return {out.take()};
}

// The client has asked about a map that it uploads in packs, and a synthetic map has no fill.
Result<std::optional<FillTerms>> fill_question_of(const Order& order) {
  const Json source = Json::parse(order.request);
  if (!source.contains("url") && !source.contains("files")) return std::nullopt;
  TRY_ASSIGN(const RasterOptions options, options_for_stranger(source, 0));
  if (options.settles_fill()) return std::nullopt;
  TRY_ASSIGN(const Job job, job_of_import(source));
  return FillTerms{options.fill, job.reclass, job.legend};
}

class Import final : public Workload {
 public:
  Import(const Order& order, std::shared_ptr<const CellSource> as_read,
         std::shared_ptr<const CellSource> source, std::shared_ptr<Store> store, WorkerCache cache,
         std::optional<FillTerms> terms)
      : folder_(order.output_folder),
        max_stored_bytes_(order.max_stored_bytes),
        as_read_(std::move(as_read)),
        source_(std::move(source)),
        store_(std::move(store)),
        cache_(std::move(cache)),
        terms_(std::move(terms)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& /*plan*/) const override {
    WorkArea area = even_work_area(source_->info().rect(), import_grain(*source_),
                                   std::bind_front(is_gap, source_));
    if (!area.cost_of) {
      area.cost_of = [source = source_](const Rect& rect) {
        return is_gap(source, rect)
                   ? 1e-3
                   : cost_of_writing_a_cell * static_cast<double>(rect.cell_count());
      };
    }
    return area;
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    // The leaf with the map's first cell takes the sample, since only workers read cells.
    if (rect.col == 0 && rect.row == 0) TRY(ask_about_fill({}, TileSearch()));
    MapDestination to = destination();
    to.abandoned = &watch.abandoned;
    to.before_storing = [&](uint64_t bytes) -> Result<> {
      if ((watch.stored_bytes += bytes) <= max_stored_bytes_) return {};
      return no_room_for_map(max_stored_bytes_);
    };
    TRY_ASSIGN(const PackList packs, write_packs(*source_, rect, to, 1, [&](uint64_t cells) {
                 watch.add_progress(cells);
               }));
    const auto* const noted = terms_ ? dynamic_cast<const NotedSource*>(as_read_.get()) : nullptr;
    Product product =
        product_of(packs, is_reclassed() ? as_read_->classes_met() : std::vector<Code>(),
                   noted ? noted->runs_within(rect) : TileSearch());
    product.effort.stored_bytes = watch.stored_bytes;
    return product;
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& answers) const override {
    Answer all;
    for (const std::string& answer : answers) {
      TRY_ASSIGN(Answer part, decode_answer(answer, source_->info().shape));
      TRY(all.packs.add(part.packs));
      all.stored.merge(part.stored);
      all.tiles.add(part.tiles);
    }
    return product_of(all.packs, all.stored, all.tiles);
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    TRY_ASSIGN(Answer whole, decode_answer(answer, source_->info().shape));
    PackList& all = whole.packs;
    const auto stored =
        is_reclassed() ? std::vector(whole.stored.begin(), whole.stored.end()) : all.classes;
    TRY(source_->check_unchanged());
    if (terms_ && stored.empty()) TRY(terms_->refuse_empty_map());
    TRY(ask_about_fill(stored, whole.tiles));
    const PackGrid grid(source_->info().shape);
    for (auto& [pack, entry] : all.entries) {
      entry.is_gap = entry.uniform && pack < grid.count() && is_gap(source_, grid.rect_of(pack));
    }
    MapInfo info = source_->info();
    if (!info.recoding.rules.empty() && is_reclassed())
      info.recoding.source = {{stored.begin(), stored.end()}};
    TRY_ASSIGN(const Manifest manifest, write_manifest(info, all, destination()));
    const Shape shape = manifest.info.shape;
    return Outcome{{{"size", {shape.cols, shape.rows}}, {"bytes", manifest.size_bytes()}}};
  }

 private:
  [[nodiscard]] bool is_reclassed() const { return as_read_ != source_; }

  // As `run` does: by the sample, and then with the classes that have been met.
  [[nodiscard]] Result<> ask_about_fill(std::span<const Code> classes,
                                        const TileSearch& tiles) const {
    if (!terms_) return {};
    TRY_ASSIGN(FillInquiry inquiry, FillInquiry::begin(as_read_));
    TRY(inquiry.ask(*terms_, as_read_->info()));
    ValueTally met;
    for (const Code code : classes) met.add(code, 1);
    if (classes.empty()) return {};
    TRY(inquiry.ask(*terms_, as_read_->info(), met));
    return inquiry.ask_about_tiles(*terms_, as_read_->info(), tiles);
  }

  [[nodiscard]] MapDestination destination() const {
    return {.store = *store_,
            .folder = folder_,
            .with_overviews = true,
            .copies = store_->is_remote() ? cache_.files.get() : nullptr,
            .with_tables = store_->is_remote()};
  }

  std::string folder_;
  uint64_t max_stored_bytes_;
  std::shared_ptr<const CellSource> as_read_;  // Before any reclass.
  std::shared_ptr<const CellSource> source_;
  std::shared_ptr<Store> store_;
  WorkerCache cache_;
  std::optional<FillTerms> terms_;
};

}  // namespace

Result<> check_fits_a_cluster(Shape shape) {
  if (PackGrid(shape).count() <= max_packs_on_a_cluster) return {};
  return fail(Problem::bad_input,
              "A map of {} x {} cells is too large to import into a cluster; cut it in parts.",
              shape.cols, shape.rows);
}

Result<std::shared_ptr<const CellSource>> open_import_source(const Order& order,
                                                             const std::shared_ptr<Store>& store,
                                                             const S3Sources& s3,
                                                             uint64_t memory_bytes,
                                                             const WorkerCache& cache) {
  try {
    return open_source(order, store, s3, memory_bytes, cache);
  } catch (const Json::exception& error) {
    return fail(Problem::bad_input, "The source of the import is malformed: {}.", error.what());
  }
}

Result<std::shared_ptr<const Workload>> import_workload(const Order& order,
                                                        std::shared_ptr<const CellSource> source,
                                                        std::shared_ptr<Store> store,
                                                        WorkerCache cache) {
  TRY(check_fits_a_cluster(source->info().shape));
  TRY(check_description(source->info()));
  TRY_ASSIGN(auto question, fill_question_of(order));
  if (question) source = std::make_shared<NotedSource>(source);
  auto reclassed = source;
  if (const Json request = Json::parse(order.request); request.contains("url")) {
    TRY_ASSIGN(Job job, job_of_import(request));
    if (!question)
      std::erase_if(job.reclass.of_legend, [](const auto& rule) { return rule.second == no_data; });
    TRY(check_unit_is_clear(job.reclass.ranges, scale_noted_in(source->info(), {})));
    if (!question && changes_classes(job)) source = std::make_shared<NotedSource>(source);
    TRY_ASSIGN(reclassed, with_classes_of(std::move(job), source, /*is_applied=*/false));
  }
  return std::make_shared<Import>(order, std::move(source), std::move(reclassed), std::move(store),
                                  std::move(cache), std::move(question));
}

}  // namespace patchcensus
