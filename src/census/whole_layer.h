// Puts a result together from layers that are held whole, as a query's are. Their text is copied
// once, and is not parsed unless their `run`s differ.
#pragma once

#include <memory>

#include "census/layers.h"

namespace patchcensus {

struct WholeLayer {
  LayerResult result;
  std::vector<std::string> entries;  // One for each of its regions.

  [[nodiscard]] uint64_t text_bytes() const;
};

using WholeLayers = std::vector<std::shared_ptr<const WholeLayer>>;

// As document_of_layers and with_entries would give it, with room for a line break.
[[nodiscard]] std::string text_of_layers(std::span<const LayerName> names,
                                         const WholeLayers& layers, const Json& more_run);

// In the form of a request that is not for layers. `names` are all the maps that it has read.
[[nodiscard]] std::string text_of_one(std::span<const LayerName> names, const WholeLayer& layer,
                                      const Json& more_run);

}  // namespace patchcensus
