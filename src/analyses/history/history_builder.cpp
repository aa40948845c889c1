#include "analyses/history/history_builder.h"

#include "analyses/census/census_workload.h"
#include "base/first_error.h"
#include "base/resting_place.h"
#include "history/pack_history.h"
#include "store/promised.h"
#include "store/round_of_reads.h"

namespace patchcensus {
namespace {

constexpr const char* after_sampling = "sampled";
constexpr const char* not_worth_a_history = "no";

// Maps that have only their grid in common would be stored twice. That matters only above a size.
constexpr uint64_t least_bytes_of_a_judged_series = 64 << 20;
constexpr double most_share_of_the_cells = 0.8;
constexpr size_t packs_in_the_sample = 3;

constexpr uint64_t bytes_of_years_read_at_once = 16 << 20;

// What the manifests say of a series, and of some of its packs. The years are those of the head.
struct Series {
  HistoryHead head;  // It lacks its pages. It has no codes either, if there can be no history.
  std::vector<std::vector<Code>> classes;
  std::vector<size_t> packs;
  std::vector<std::vector<PackEntry>> entries;  // For each year, those of `packs`.
  uint64_t bytes_of_cells = 0;

  [[nodiscard]] std::optional<Code> code_of_all_years(size_t i) const {
    const auto code = entries.front()[i].uniform;
    const auto is_same = [&](const auto& year) { return year[i].uniform == code; };
    return std::ranges::all_of(entries, is_same) ? code : std::nullopt;
  }
};

Result<Series> read_series(const IndexInputs& inputs, std::vector<size_t> packs) {
  Series series{{.folder = inputs.folder, .shape = inputs.maps.front()->info().shape}};
  series.packs = std::move(packs);
  std::set<Code> codes{no_data};
  bool is_possible = !inputs.maps.front()->is_transposed();
  for (auto folder = inputs.map_folders.rbegin(); folder != inputs.map_folders.rend(); ++folder) {
    show_life();
    const auto decode = [&](std::string_view bytes) {
      series.head.years.push_back({*folder, description_of_manifest(bytes)});
      return decode_manifest(bytes);
    };
    TRY_ASSIGN(const Manifest manifest,
               read_promised(*inputs.store, *folder + manifest_name, import_again, decode));
    is_possible &= manifest.info.shape == series.head.shape;
    if (!is_possible) continue;
    codes.insert(manifest.classes.begin(), manifest.classes.end());
    series.classes.push_back(manifest.classes);
    series.bytes_of_cells += manifest.size_bytes();
    auto& entries = series.entries.emplace_back();
    for (const size_t pack : series.packs) entries.push_back(manifest.packs[pack]);
  }
  if (is_possible && codes.size() <= most_classes_of_a_history + 1)
    series.head.codes.assign(codes.begin(), codes.end());
  return series;
}

// Of the i-th of the series' packs.
Result<PackHistoryWriter::Finished> history_of_pack(Store& store, const Series& series, size_t i,
                                                    const LeafWatch& watch) {
  const size_t years = series.entries.size();
  const auto key_in = [&](size_t year) {
    return series.head.years[year].folder +
           pack_name(series.packs[i], series.entries[year][i].checksum);
  };
  PackHistoryWriter writer(series.head, PackGrid(series.head.shape).rect_of(series.packs[i]));
  for (size_t year = 0; year < years && !writer.is_too_large();) {
    std::vector<StoreRange> ranges;
    size_t end = year;
    for (uint64_t bytes = 0; end < years && bytes < bytes_of_years_read_at_once; ++end) {
      bytes += series.entries[end][i].size_bytes;
      if (!series.entries[end][i].uniform) ranges.push_back({key_in(end)});
    }
    const RoundOfReads round(store, ranges);
    for (size_t range = 0; year < end; ++year) {
      rest_if_due();
      if (watch.should_stop()) return fail(Problem::failed, "It was called off.");
      const PackEntry& entry = series.entries[year][i];
      TRY_ASSIGN(const std::string stored,
                 entry.uniform ? "" : promised(round[range++], key_in(year), import_again));
      if (const Result<> added = writer.add_year(entry, stored, series.classes[year]); !added)
        return damaged_object(key_in(year), added.error().message, import_again);
    }
  }
  return writer.finish(series.head.key());
}

class HistoryPass : public Workload {
 public:
  explicit HistoryPass(IndexInputs inputs) : inputs_(std::move(inputs)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& /*plan*/) const override {
    const std::shared_ptr<const PackedMap> map = inputs_.maps.front();
    const auto cost_of = [map](const Rect& rect) { return map->uniform_code(rect) ? 1e-3 : 1.0; };
    return {
        map->info().rect(), map->info().rect(), {pack_side, pack_side}, cost_of, cells_over_fold};
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& answers) const override {
    Product all;
    for (const std::string& answer : answers) all.bytes += answer;
    return all;
  }

 protected:
  [[nodiscard]] Result<Outcome> write_head(const HistoryHead& head) const {
    TRY(inputs_.store->put(inputs_.folder + derived_head, encode(head)));
    return Outcome();
  }

  IndexInputs inputs_;
};

class HistorySample final : public HistoryPass {
 public:
  using HistoryPass::HistoryPass;

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    WorkArea area = HistoryPass::work_area(plan);
    area.is_one_leaf = true;
    return area;
  }
  [[nodiscard]] double share_of_the_rest() const override { return 0.02; }

  Result<Product> run_leaf(const Rect& /*rect*/, LeafWatch& watch) const override {
    TRY_ASSIGN(const Series series, read_series(inputs_, sampled_packs()));
    if (!series.head.has_cells()) return Product{not_worth_a_history};
    if (series.bytes_of_cells < least_bytes_of_a_judged_series) return Product{after_sampling};
    double of_history = 0;
    double of_cells = 0;
    for (size_t i = 0; i < series.packs.size(); ++i) {
      TRY_ASSIGN(const auto pack, history_of_pack(*inputs_.store, series, i, watch));
      uint64_t bytes = 0;
      for (const auto& year : series.entries) bytes += year[i].size_bytes;
      of_cells += static_cast<double>(bytes);
      of_history += static_cast<double>(pack.bytes.empty() ? bytes : pack.bytes.size());
    }
    return Product{of_history <= most_share_of_the_cells * of_cells ? after_sampling
                                                                    : not_worth_a_history};
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    if (answer == after_sampling) return Outcome{.next_pass = after_sampling};
    HistoryHead head{inputs_.folder};
    for (const std::string& folder : inputs_.map_folders) head.years.push_back({folder});
    return write_head(head);
  }

 private:
  // They are spread evenly over the first map's bytes.
  [[nodiscard]] std::vector<size_t> sampled_packs() const {
    const Manifest& manifest = inputs_.maps.front()->manifest();
    const uint64_t step = manifest.size_bytes() / packs_in_the_sample + 1;
    std::vector<size_t> packs;
    for (uint64_t pack = 0, bytes = step / 2; pack < manifest.packs.size(); ++pack) {
      if (std::exchange(bytes, bytes + manifest.packs[pack].size_bytes) / step < bytes / step)
        packs.push_back(pack);
    }
    return packs;
  }
};

// Its answers list packs in any order: each one's number, and its entry as a text.
class HistoryBuild final : public HistoryPass {
 public:
  using HistoryPass::HistoryPass;

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    const PackGrid grid = inputs_.maps.front()->manifest().grid();
    TRY_ASSIGN(const Series series, sampled_series(grid.touching(rect)));
    Writer out;
    for (size_t i = 0; i < series.packs.size(); ++i) {
      const Rect pack = grid.rect_of(series.packs[i]);
      PackHistoryWriter::Finished built{{series.code_of_all_years(i)}};
      if (!built.entry.uniform) {
        TRY_ASSIGN(built, history_of_pack(*inputs_.store, series, i, watch));
      }
      if (!built.bytes.empty())
        TRY(inputs_.store->put(inputs_.folder + pack_history_name(pack), built.bytes));
      Writer entry;
      write(entry, built.entry);
      out.number(series.packs[i]);
      out.text(entry.take());
      watch.add_progress(pack.cell_count());
    }
    return Product{out.take()};
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    TRY_ASSIGN(Series series, sampled_series({}));
    HistoryHead& head = series.head;
    std::vector<std::string_view> entries(PackGrid(head.shape).count());
    Reader in(answer);
    while (!in.at_end()) {
      std::string_view& entry = entries[in.number_up_to(entries.size() - 1)];
      in.require(std::exchange(entry, in.text()).empty());
    }
    if (!in.ok() || std::ranges::any_of(entries, &std::string_view::empty))
      return fail(Problem::failed, "A history lacks some packs; please report this as a bug.");

    const std::vector<Rect> pages = tiles_of(head.rect(), history_page);
    head.pages.resize(pages.size());
    FirstError error;
    in_parallel(inputs_.store->puts_at_once(), pages.size(), [&](const auto& next) {
      for (auto page = next(); page && !error.failed(); page = next())
        error.note(write_page(head, pages[*page], entries, head.pages[*page]));
    });
    TRY(error.result());
    return write_head(head);
  }

 private:
  [[nodiscard]] Result<Series> sampled_series(std::vector<size_t> packs) const {
    TRY_ASSIGN(Series series, read_series(inputs_, std::move(packs)));
    if (series.head.has_cells()) return series;
    return fail(Problem::failed, "These maps can have no history; please report this as a bug.");
  }

  // Unless one code fills it.
  Result<> write_page(const HistoryHead& head, const Rect& page,
                      std::span<const std::string_view> entries,
                      std::optional<Code>& uniform) const {
    HistoryPage packs;
    for (const size_t pack : PackGrid(head.shape).touching(page)) {
      Reader in(entries[pack]);
      packs.push_back(read_pack_of_history(in));
    }
    const auto code = packs.front().uniform;
    if (code && std::ranges::count(packs, code, &PackOfHistory::uniform) == std::ssize(packs)) {
      uniform = code;
      return {};
    }
    return inputs_.store->put(inputs_.folder + page_name(page),
                              encode_page(head.key(), page, packs));
  }
};

}  // namespace

Result<std::shared_ptr<const Workload>> open_history_builder(IndexInputs inputs) {
  if (inputs.carried.empty()) return std::make_shared<HistorySample>(std::move(inputs));
  return std::make_shared<HistoryBuild>(std::move(inputs));
}

}  // namespace patchcensus
