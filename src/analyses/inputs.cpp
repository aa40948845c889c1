#include "analyses/inputs.h"

#include "analyses/analysis.h"
#include "analyses/whole/chosen_rows.h"
#include "table/row_order.h"

namespace patchcensus {

Shape Inputs::chunk_shape() const {
  Shape shape = map->chunk_shape();
  for (const auto& other : further_maps) {
    shape = {std::max(shape.cols, other->chunk_shape().cols),
             std::max(shape.rows, other->chunk_shape().rows)};
  }
  return shape;
}

int64_t Inputs::block_side() const {
  const int64_t fine = divide_up(grain_side, least_block_side) * least_block_side;
  return fine == 0 ? raster_block_side : std::min(raster_block_side, fine);
}

Result<> Inputs::complete_output(const std::string& name, OutputParts& parts,
                                 Outcome& outcome) const {
  const auto wanted = outputs.find(name);
  if (wanted == outputs.end() || !wanted->second.complete) return {};
  TRY_ASSIGN(outcome.outputs.emplace_back(), wanted->second.complete(std::move(parts[name])));
  const std::string style = style_of_output(name, job, map->info(), outcome.document);
  if (style.empty()) return {};
  outcome.outputs.push_back({name + style_suffix, OutputKind::raster, folder});
  return outcome.outputs.back().append_part(*store, style);
}

Result<> Inputs::complete_tables(OutputParts& parts, Outcome& outcome) const {
  if (has_listed_patches) return {};
  for (const char* name : {patches_output, polygons_output}) {
    if (!outputs.contains(name) || !ChosenRows::are_needed(job)) continue;
    Outputs table(outputs);
    ChosenRows rows(*this, name, table);
    TRY(rows.take_over(parts));
    TRY(rows.write_all());
    table.add(std::move(parts));
    TRY_ASSIGN(parts, table.finish());
  }
  for (const char* name : {patches_output, polygons_output, links_output}) {
    TRY(complete_output(name, parts, outcome));
  }
  return {};
}

TaskOutput::TaskOutput(const Inputs& inputs, LeafWatch& watch)
    : outputs_(inputs.outputs),
      hooks_{inputs.sinks.patches, inputs.sinks.batches,
             [&watch](uint64_t cells) { watch.add_progress(cells); },
             [&watch] { return watch.should_stop(); }} {
  if (inputs.has_listed_patches || inputs.job.measures.is_scouting) {
    hooks_.patches = nullptr;
    hooks_.batches = nullptr;
    return;
  }
  const MapInfo& map = inputs.map->info();
  const auto chosen_for = [&](const char* name) -> ChosenRows* {
    if (!outputs_.wants(name) || !ChosenRows::are_needed(inputs.job)) return nullptr;
    return chosen_.emplace_back(std::make_unique<ChosenRows>(inputs, name, outputs_)).get();
  };
  if (ChosenRows* rows = chosen_for(patches_output)) {
    hooks_.patches = [rows](auto& region, auto patches) { return rows->add(region, patches, {}); };
  } else if (outputs_.wants(patches_output)) {
    const TableForm form = inputs.job.table_form(map);
    rows_.emplace(form,
                  [this, is_parquet = !inputs.outputs.at(patches_output).rows,
                   ordered = TableBatch(patch_schema(form))](const TableBatch& batch) mutable {
                    if (is_parquet) order_by_size(batch, ordered);
                    return outputs_.write(patches_output, is_parquet ? ordered : batch);
                  });
    hooks_.patches = [this](auto& region, auto patches) { return rows_->add(patches, region); };
    hooks_.batches = [this](auto& region, auto& batch) { return rows_->add(batch, region); };
  }
  const auto into = [this](const char* name) {
    return [this, name](const TableBatch& batch) { return outputs_.write(name, batch); };
  };
  if (ChosenRows* rows = chosen_for(polygons_output)) {
    hooks_.outlines = std::bind_front(&ChosenRows::add, rows);
  } else if (outputs_.wants(polygons_output)) {
    polygons_.emplace(inputs.job.polygons_form(map), into(polygons_output));
    hooks_.outlines = [this](auto& region, auto patches, auto outlines) {
      return polygons_->add(patches, outlines, region);
    };
  }
  if (outputs_.wants(links_output)) {
    links_.emplace(inputs.job.table_form(map), into(links_output));
    hooks_.links = [this](auto& region, auto links) { return links_->add(links, region); };
  }
}

TaskOutput::~TaskOutput() = default;

void TaskOutput::note_open(std::span<const Patch> patches) {
  for (const auto& rows : chosen_) rows->note_open(patches);
}

void TaskOutput::add(OutputParts parts) {
  for (const auto& rows : chosen_) {
    if (taken_over_) taken_over_ = rows->take_over(parts);
  }
  outputs_.add(std::move(parts));
}

Result<OutputParts> TaskOutput::finish() {
  TRY(taken_over_);
  OutputParts held;
  for (const auto& rows : chosen_) TRY(rows->finish(held));
  outputs_.add(std::move(held));
  if (rows_) TRY(rows_->flush());
  if (polygons_) TRY(polygons_->flush());
  if (links_) TRY(links_->flush());
  return outputs_.finish();
}

}  // namespace patchcensus
