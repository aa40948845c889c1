// Gathers patches, and stores them in parts. A part is named by its checksum, so attempts cannot
// overwrite each other, and a part belongs to the table only if the winning answer lists it.
#pragma once

#include "base/bytes.h"
#include "census/patch_part.h"
#include "exec/order.h"
#include "store/store.h"

namespace patchcensus {

class TableWriter {
 public:
  TableWriter(Store& store, const std::string& folder, const TableForm& form)
      : store_(store), folder_(folder), waiting_(form) {}

  [[nodiscard]] Result<> add(std::span<const Patch> patches, const std::string& region = "");
  [[nodiscard]] Result<> add(const PatchBatch& batch, const std::string& region = "");

  // Stores what is left, and adds all its parts to `table`.
  [[nodiscard]] Result<> finish(std::vector<TablePart>& table);

 private:
  Result<> flush_at(uint64_t patches);

  Store& store_;
  const std::string& folder_;
  PartWriter waiting_;
  std::vector<TablePart> parts_;
};

// The list of parts, as an answer carries it.
void write(Writer& out, const std::vector<TablePart>& table);
[[nodiscard]] std::vector<TablePart> read_table(Reader& in);

}  // namespace patchcensus
