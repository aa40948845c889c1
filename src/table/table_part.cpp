#include "table/table_part.h"

namespace patchcensus {

void write(Writer& out, const std::vector<TablePart>& table) {
  out.number(table.size());
  for (const TablePart& part : table) {
    out.text(part.key);
    out.fixed(part.checksum);
    out.number(part.size_bytes);
    out.number(part.group.rows);
    out.number(part.group.chunks.size());
    for (const ChunkInfo& chunk : part.group.chunks) {
      out.number(chunk.size_bytes);
      out.number(chunk.uncompressed_bytes);
      out.number(chunk.dictionary_bytes);
      out.number(chunk.nulls);
      out.text(chunk.least);
      out.text(chunk.most);
    }
  }
}

std::vector<TablePart> read_table(Reader& in) {
  std::vector<TablePart> table;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    table.push_back({std::string(in.text()),
                     in.fixed<uint64_t>(),
                     in.number_up_to(UINT32_MAX),
                     {in.number_up_to(max_row_group_rows)}});
    for (size_t chunks = in.count(); chunks > 0 && in.ok(); --chunks) {
      table.back().group.chunks.push_back({in.number(), in.number(), in.number(), in.number(),
                                           std::string(in.text()), std::string(in.text())});
    }
  }
  return table;
}

}  // namespace patchcensus
