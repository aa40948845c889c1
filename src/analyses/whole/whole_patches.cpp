#include "analyses/whole/whole_patches.h"

#include <tbb/enumerable_thread_specific.h>

#include "analyses/whole/chosen_rows.h"
#include "analyses/whole/tree_questions.h"
#include "census/edit_options.h"
#include "census/run_reference.h"
#include "reference/plain_namer.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr const char* before_sieve = "unsieved";
constexpr const char* whole_tree = "landscape";
constexpr const char* after_points = "points";
constexpr FormatTag points_tag = "PCpts001";

Inputs bare_inputs(Inputs inputs) {
  inputs.job = bare(std::move(inputs.job));
  return inputs;
}

WithPatches patches_in(const Inputs& inputs, const char* name) {
  const auto finders =
      std::make_shared<tbb::enumerable_thread_specific<std::unique_ptr<PatchFinder>>>();
  return [finders, name, top = std::make_shared<PatchTree::Top>(),
          of_tree = std::make_shared<Inputs>(inputs)](const auto& use) {
    auto& finder = finders->local();
    if (!finder) finder = std::make_unique<PatchFinder>(*of_tree, name, top);
    return use([&](Place cell) { return finder->patch_at(col_of(cell), row_of(cell)); });
  };
}

Rect cell_of(Vertex point, const Inputs& inputs) {
  return intersect({std::llrint(point.x), std::llrint(point.y), 1, 1}, inputs.frame().bounds);
}

// Whether the tree holds all that the job asks for.
bool needs_no_census(const Job& job) {
  return job.measures.items.empty() && !job.measures.needs.cells && job.edge_depth == 0 &&
         !job.labels && job.filter.keeps_all() && job.median_variables().empty();
}

Result<Outcome> finish_points(Inputs inputs, const RegionEntries& answers) {
  TRY_ASSIGN(const auto texts, answers.inline_texts());
  std::vector<Patch> patches;
  Writer firsts;
  for (const std::string& text : texts) {
    Reader in(text);
    const Patch patch = read_patch(in);
    if (is_class(patch.code)) patches.push_back(patch);
    firsts.number(
        inputs.patch_of_point.emplace_back(is_class(patch.code) ? patch.first : no_place));
  }
  if (!needs_no_census(inputs.job)) {
    TRY(inputs.store->put(inputs.scratch + after_points, seal(points_tag, firsts.take())));
    return Outcome{.next_pass = after_points};
  }
  LeafWatch unwatched;
  TaskOutput output(inputs, unwatched);
  TRY(output.hooks().patches("", patches));
  TRY_ASSIGN(OutputParts parts, output.finish());
  Outcome outcome;
  TRY(inputs.complete_tables(parts, outcome));
  TRY_ASSIGN(const Totals totals,
             PatchTree(bare_inputs(inputs), whole_tree).totals_of(*inputs.map, {}));
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  outcome.document = report(totals, inputs.job, inputs.map->info(), absent);
  return outcome;
}

PassPointer points_pass(const Inputs& inputs) {
  TreeQuestions asked{bare_inputs(inputs), whole_tree};
  for (const Vertex point : inputs.points->points) asked.places.push_back(cell_of(point, inputs));
  asked.answer = [cells = asked.places](PatchFinder& finder, uint32_t i) -> Result<std::string> {
    TRY_ASSIGN(const Patch patch, cells[i].empty() ? Patch{.code = no_data}
                                                   : finder.patch_at(cells[i].col, cells[i].row));
    Writer out;
    write_patch(out, patch);
    return out.take();
  };
  asked.shared_top = std::make_shared<PatchTree::Top>();
  asked.finish = std::bind_front(finish_points, inputs);
  return questions_pass(std::move(asked));
}

Result<std::vector<Place>> read_firsts(std::string_view sealed) {
  TRY_ASSIGN(const std::string_view body, unseal(points_tag, sealed));
  std::vector<Place> firsts;
  for (Reader in(body); !in.at_end();) firsts.push_back(in.number());
  return firsts;
}

}  // namespace

Result<PassPointer> pass_before_the_census(Inputs& inputs, std::string_view& carried) {
  const auto is_next = [&](std::string_view pass) {
    if (carried != pass) return carried.empty();
    carried = {};
    return false;
  };
  if (auto sieve = sieve_of(inputs.job); sieve && !sieve->fill) {
    Inputs of_map = bare_inputs(inputs);
    of_map.job.window.reset();
    if (is_next(before_sieve)) return patch_tree_pass(std::move(of_map), before_sieve);
    inputs.map = sieved(inputs.map, std::move(*sieve), patches_in(of_map, before_sieve));
  }
  if (!inputs.points && !(wants_whole_areas(inputs.job) && inputs.regions)) return nullptr;
  if (is_next(whole_tree)) return patch_tree_pass(bare_inputs(inputs), whole_tree);
  if (!inputs.points) {
    inputs.with_whole_patches = patches_in(bare_inputs(inputs), whole_tree);
    return nullptr;
  }
  if (is_next(after_points)) return points_pass(inputs);
  TRY_ASSIGN(inputs.patch_of_point, read_promised(*inputs.store, inputs.scratch + after_points,
                                                  submit_again, read_firsts));
  return nullptr;
}

Result<> find_whole_patches_plainly(Inputs& inputs) {
  if (!inputs.points && !wants_whole_areas(inputs.job)) return {};
  struct Named {
    std::map<Place, Patch> patches;
    std::vector<Place> names;  // Of each cell's patch.
  };
  const auto all = std::make_shared<Named>();
  const Job job = bare(inputs.job);
  const auto note = [&](std::span<const Patch> patches) {
    for (const Patch& patch : patches) all->patches[patch.first] = patch;
    return Result<>();
  };
  TRY(run_reference(*inputs.map, job, {.patches = note}));
  PlainNamer namer(inputs.frame());
  for (const bool is_named : {false, true}) {
    TRY(for_each_row(*inputs.map, job, [&](const std::vector<Code>& codes) {
      const std::vector<Place> names = namer.add_row(codes);
      for (size_t x = 0; is_named && x < codes.size(); ++x) {
        all->names.push_back(is_class(codes[x]) ? names[x] : no_place);
      }
      return Result<>();
    }));
  }
  const auto name_at = [all, window = inputs.frame().bounds](int64_t col, int64_t row) {
    return all->names[(row - window.row) * window.cols + col - window.col];
  };
  const PatchAt patch_at = [all, name_at](Place cell) -> Result<Patch> {
    return all->patches.at(name_at(col_of(cell), row_of(cell)));
  };
  inputs.with_whole_patches = [patch_at](const auto& use) { return use(patch_at); };
  for (const Vertex point : inputs.points ? inputs.points->points : Ring()) {
    const Rect cell = cell_of(point, inputs);
    inputs.patch_of_point.push_back(cell.empty() ? no_place : name_at(cell.col, cell.row));
  }
  return {};
}

}  // namespace patchcensus
