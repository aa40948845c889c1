// The index of one pack, as a file in a cache: its graph, and then its chips. It is built from the
// cells and can be lost. docs/internals/formats.md gives the layout.
#pragma once

#include "grid/ground.h"
#include "index/map_index.h"
#include "store/file_reader.h"

namespace patchcensus {

// The name of an index file ends like this, so that a release with another format builds its own.
inline constexpr std::string_view index_extension = ".index1";

// `identity` stands for all that the index depends on, so that no other can be taken for it.
// Requires: `cells` are those of one pack, and their palette names each class once at most.
[[nodiscard]] std::string build_index(const Cells& cells, const Ground* ground, uint64_t identity);

// An index file that is open for reading. Its methods fail if the file is damaged.
class PackIndex {
 public:
  PackIndex(const std::filesystem::path& path, uint64_t identity);

  [[nodiscard]] bool is_open() const { return is_open_; }

  // The index of a pack that is too close to noise is empty, since its cells are quicker to label.
  [[nodiscard]] bool is_empty() const { return graph_.size_bytes == 0; }

  // These two require that it is open and not empty.
  [[nodiscard]] Result<> load_graph(const Reclass& reclass, Connectivity rule, LoadedGraph& graph);
  // Adds the strips that `rect` touches to those that this index has loaded into `chips` before.
  [[nodiscard]] Result<> load_chips(const Rect& pack, const Rect& rect, PackChips& chips);

  // Since the last call.
  [[nodiscard]] uint64_t take_bytes_read() { return std::exchange(bytes_read_, 0); }

 private:
  [[nodiscard]] ReadAt reader_from(uint64_t start);

  FileReader file_;
  bool is_open_ = false;
  bool has_opened_chips_ = false;
  GraphEntry graph_;
  GraphEntry chips_;
  uint64_t bytes_read_ = 0;
};

}  // namespace patchcensus
