#include "analyses/whole/tree_questions.h"

#include "analyses/regions/region_attachments.h"
#include "analyses/regions/region_workload.h"
#include "analyses/tile_pass.h"

namespace patchcensus {
namespace {

constexpr size_t most_inline_bytes = 128 << 10;

struct Answers {
  std::monostate summary;
  RegionEntries entries;
};

class Asker final : public Reducer<Answers> {
 public:
  Asker(const TreeQuestions& asked, LeafWatch& watch)
      : asked_(asked),
        watch_(watch),
        finder_(asked.inputs, asked.tree, asked.shared_top),
        entries_(asked.are_regions ? asked.inputs.entry_writer() : EntryWriter()) {}

  Result<std::monostate> leaf(const Rect& rect) override {
    const Rect window = asked_.inputs.frame().bounds;
    std::vector<std::pair<Place, uint32_t>> by_pack;
    std::vector<Rect> places;
    for (uint32_t i = 0; i < asked_.places.size(); ++i) {
      const Rect& corner = asked_.places[i].empty() ? window : asked_.places[i];
      if (!rect.contains({corner.col, corner.row, 1, 1})) continue;
      by_pack.emplace_back(place_of(corner.col / pack_side, corner.row / pack_side), i);
      places.push_back(asked_.places[i]);
    }
    std::ranges::sort(by_pack);
    finder_.tree().expect(std::move(places));
    const EntrySink sink = asked_.are_regions ? asked_.inputs.sinks.entries : nullptr;
    for (const auto& [pack, i] : by_pack) {
      if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
      TRY_ASSIGN(std::string answer, asked_.answer(finder_, i));
      TRY(sink ? sink(i, std::move(answer)) : entries_.add(i, std::move(answer)));
      watch_.add_progress(rect.cell_count() / by_pack.size());
    }
    watch_.add_progress(by_pack.empty() ? rect.cell_count() : rect.cell_count() % by_pack.size());
    return {};
  }

  Result<std::monostate> join(std::monostate /*first*/, std::monostate /*second*/) override {
    return {};
  }
  Result<> add(Answers other) override { return entries_.add(std::move(other.entries)); }
  Result<Answers> take(std::monostate /*summary*/) override {
    TRY_ASSIGN(RegionEntries entries, entries_.finish(most_inline_bytes));
    return Answers{{}, std::move(entries)};
  }

 private:
  const TreeQuestions& asked_;
  LeafWatch& watch_;
  PatchFinder finder_;
  EntryWriter entries_;
};

class QuestionsPass final : public Pass<Answers> {
 public:
  explicit QuestionsPass(TreeQuestions asked) : asked_(std::move(asked)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    WorkArea area = census_work_area(asked_.inputs.map, bounds(), plan);
    area.weight = cells_over_fold;
    return area;
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override {
    return {bounds(), asked_.inputs.map->chunk_shape(), false, pack_side * pack_side};
  }
  [[nodiscard]] const char* activity() const override { return "Answering"; }

  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    if (!asked_.are_regions) return {};
    return std::vector(parts.size(), attach_whole_set(*asked_.inputs.regions));
  }
  [[nodiscard]] std::function<Result<>()> step_beside_the_parts() const override {
    if (!asked_.are_regions) return nullptr;
    return [this] { return store_outlines(asked_.inputs); };
  }

 private:
  [[nodiscard]] Rect bounds() const override { return asked_.inputs.frame().bounds; }
  [[nodiscard]] bool stores_while_merging() const override { return false; }
  std::unique_ptr<Reducer<Answers>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<Asker>(asked_, watch);
  }

  [[nodiscard]] std::string encode(const Answers& answers) const override {
    Writer out;
    write(out, answers.entries);
    return out.take();
  }
  Result<Answers> decode(const Rect& /*rect*/, std::string_view bytes) const override {
    Reader in(bytes);
    Answers answers{{}, read_region_entries(in)};
    if (in.finished()) return answers;
    return malformed_answer();
  }

  Result<Outcome> finish(Answers all) const override {
    const bool went_to_sink = asked_.are_regions && asked_.inputs.sinks.entries;
    if (!went_to_sink && !all.entries.has_each_once(asked_.places.size())) {
      return regions_lost_or_repeated();
    }
    return asked_.finish(std::move(all.entries));
  }

  TreeQuestions asked_;
};

}  // namespace

PassPointer questions_pass(TreeQuestions questions) {
  return std::make_shared<QuestionsPass>(std::move(questions));
}

}  // namespace patchcensus
