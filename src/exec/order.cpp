#include "exec/order.h"

namespace patchcensus {

void Outcome::add(Outcome later) {
  if (document.empty()) {
    document = std::move(later.document);
  } else {
    document.update(later.document, /*merge_objects=*/true);
  }
  std::ranges::move(later.outputs, std::back_inserter(outputs));
  std::ranges::move(later.meters, std::back_inserter(meters));
  std::ranges::move(later.layers, std::back_inserter(layers));
  std::ranges::move(later.entry_texts, std::back_inserter(entry_texts));
  if (later.ends_layer) {
    layers.push_back(as_layer(std::exchange(document, Json::object()), later.entries.count()));
  }
  entries.append(std::move(later.entries));
  next_pass = std::move(later.next_pass);
}

uint64_t Outcome::text_bytes() const {
  uint64_t bytes = 0;
  for (const LayerResult& layer : layers) bytes += layer.document.size() + layer.run.size();
  for (const std::string& entry : entry_texts) bytes += entry.size();
  entries.for_each_entry([&](const EntryInfo& entry) { bytes += entry.text_bytes; });
  return bytes;
}

}  // namespace patchcensus
