// Puts a result together from layers that are held whole, as a query's are. Their text is copied
// once, and is not parsed unless their `run`s differ.
//
// A worker compresses a layer of the usual length into a zstd frame. A control node remembers that
// frame, and sends it as it is to a client that accepts zstd (journal/compressed-answers.md).
#pragma once

#include <memory>

#include "census/layers.h"

namespace patchcensus {

struct WholeLayer {
  LayerResult result;
  std::vector<std::string> entries;  // One for each of its regions.

  // If so, its document is a frame that holds the entries too. Only landmarks have no `run`.
  [[nodiscard]] bool is_compressed() const {
    return !result.run.empty() && !result.document.starts_with('{');
  }

  [[nodiscard]] uint64_t text_bytes() const;  // Once it is decompressed.
};

using WholeLayers = std::vector<std::shared_ptr<const WholeLayer>>;

// Empty unless the layer is worth compressing.
[[nodiscard]] std::string frame_of_layer(const LayerResult& result,
                                         std::span<const std::string> entries);

[[nodiscard]] uint64_t text_bytes_of_frames(std::string_view frames);

struct AnswerForm {
  bool has_layers = true;  // If not, there is one layer, and `names` are all the maps that it read.
  bool in_frames = false;
};

// As document_of_layers and with_entries would give it, and a line break.
[[nodiscard]] Result<std::string> answer_of(std::span<const LayerName> names,
                                            const WholeLayers& layers, const Json& more_run,
                                            AnswerForm form);

}  // namespace patchcensus
