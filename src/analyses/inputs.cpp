#include "analyses/inputs.h"

namespace patchcensus {

Result<> Inputs::complete_table(std::vector<TablePart>& parts) const {
  if (!stores_table()) return {};
  return store_footer(*store, folder, job.table_form(map->info()), parts);
}

TaskOutput::TaskOutput(const Inputs& inputs, LeafWatch& watch)
    : hooks_{inputs.sinks.patches, inputs.sinks.batches,
             [&watch](uint64_t cells) { watch.add_progress(cells); },
             [&watch] { return watch.abandoned.load(); }} {
  if (inputs.has_listed_patches) {
    hooks_.patches = nullptr;
    hooks_.batches = nullptr;
    return;
  }
  if (!inputs.stores_table()) return;
  table_.emplace(*inputs.store, inputs.folder, inputs.job.table_form(inputs.map->info()));
  hooks_.patches = [this](auto& region, auto patches) { return table_->add(patches, region); };
  hooks_.batches = [this](auto& region, auto& batch) { return table_->add(batch, region); };
}

Result<std::vector<TablePart>> TaskOutput::finish() {
  if (table_) TRY(table_->finish(parts_));
  return std::move(parts_);
}

}  // namespace patchcensus
