// An output as a cluster's store holds it. The file is a short head, and then its parts in order:
//
//     table      "PAR1"  | row group          | row group | ... | Parquet's footer
//     raster     nothing | TIFF's directories | tiles     | ... | tiles
//
// A part's bytes do not depend on where it lies, so tasks write parts independently. Each is named
// by its checksum, so attempts cannot overwrite each other, and it belongs to the output only if
// the winning answer lists it. The part that says where everything lies is written last.
//
// A raster's QGIS style is a further output of one part, with style_suffix after the raster's name.
#pragma once

#include <map>

#include "base/bytes.h"
#include "census/option.h"
#include "store/store.h"

namespace patchcensus {

inline constexpr const char* style_suffix = ".qml";

struct OutputPart {
  uint64_t checksum = 0;
  uint64_t size_bytes = 0;
  uint64_t count = 0;  // Of a table's rows, or of a raster's blocks.
  std::string index;   // What the footer or the directories are to say about it. Then empty.
};

// By the output's name. Answers carry these up the merge tree.
using OutputParts = std::map<std::string, std::vector<OutputPart>>;

struct StoredOutput {
  std::string name;
  OutputKind kind = OutputKind::none;
  std::string folder;
  std::string head;
  std::vector<OutputPart> parts;

  [[nodiscard]] std::string key_of(const OutputPart& part) const;
  [[nodiscard]] uint64_t file_bytes() const;
  [[nodiscard]] uint64_t count() const;

  // These block. A part that is missing or altered is Problem::damaged, and the sentence names it.
  [[nodiscard]] Result<> write_part(Store& store, OutputPart& part, std::string_view bytes) const;
  [[nodiscard]] Result<> append_part(Store& store, std::string_view bytes);
  [[nodiscard]] Result<std::string> read_part(Store& store, const OutputPart& part) const;
};

void write(Writer& out, const OutputParts& parts);
[[nodiscard]] OutputParts read_output_parts(Reader& in);

void write(Writer& out, const std::vector<StoredOutput>& outputs);
[[nodiscard]] std::vector<StoredOutput> read_stored_outputs(Reader& in, const std::string& folder);

}  // namespace patchcensus
