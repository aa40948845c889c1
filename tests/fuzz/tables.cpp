// The Parquet reader, which a control node runs on the store's bytes and a client on a server's.
#include "fuzz/target.h"
#include "net/byte_range.h"
#include "outlines/plain_outline.h"
#include "support/parquet_file.h"
#include "table/chunk_reader.h"

#include "base/check.h"

namespace patchcensus::fuzz {
namespace {

Seeds parquet_seeds() {
  const std::vector<Patch> few{{place_of(1, 2), 1, 4, 2, 10}, {place_of(0, 3), 6, 10, 4, -3}};
  const std::vector<Patch> wide(300,
                                {place_of(5, 6), 1ULL << 33, 1 << 20, 1 << 19, 7, 8, 9, 10, 11});
  Seeds seeds;
  for (const TableForm& form : {TableForm{.cell = {.known = false}},
                                {.cores = true, .map_cols = 9},
                                {.regions = true, .points = true}}) {
    seeds.push_back(parquet_file_of(form, [&](PatchRows& rows) {
      CHECK(rows.add(few, "a") && rows.add(form.cores ? wide : few, "b,"), "no rows were added");
    }));
  }
  const std::vector<std::string> outlines(
      few.size(), wkb_of(outline_plainly({place_of(1, 2), place_of(2, 3)}), {0, 1, 0, 0, 0, -1}));
  seeds.push_back(parquet_file_of({.outlines = true}, [&](PatchRows& rows) {
    CHECK(rows.add(few, outlines, ""), "no rows were added");
  }));
  return seeds;
}

void run_parquet(std::string_view input) {
  (void)csv_of_parquet(input);
}

// The fuzzer cannot guess zstd's checksums, so this input is a chunk before compression: a column's
// type, and then for each page its type, its encoding, its number of values and its body.
void run_pages(std::string_view input) {
  Reader in(input);
  const auto type =
      static_cast<ColumnType>(in.number_up_to(static_cast<int>(ColumnType::polygons)));
  Writer pages;
  while (!in.at_end()) {
    write_page(pages, {static_cast<PageType>(in.number_up_to(3)),
                       static_cast<PageEncoding>(in.number_up_to(9)), in.number_up_to(1 << 20),
                       in.text()});
  }
  const std::string bytes = pages.take();
  ChunkReader chunk(type, bytes);
  TableBatch batch({{"x", type}});
  for (; (batch.rows = chunk.read_next_page(batch.columns[0])) > 0; batch.clear()) {
    std::string csv;
    append_csv(batch, csv);
  }
}

std::string uncompressed(ColumnType type, Reader chunk) {
  Writer out;
  out.number(static_cast<int>(type));
  for (std::string buffer; !chunk.at_end();) {
    const ParquetPage page = read_page(chunk, buffer);
    out.number(static_cast<int>(page.type));
    out.number(static_cast<int>(page.encoding));
    out.number(page.values);
    out.text(page.body);
  }
  return out.take();
}

Seeds page_seeds() {
  Seeds seeds;
  for (const std::string& file : parquet_seeds()) {
    const auto footer =
        decode_footer(file.substr(file.size() - footer_bytes(file).value())).value();
    Reader in(std::string_view(file).substr(parquet_magic.size()));
    for (size_t i = 0; i < footer.schema.size(); ++i) {
      seeds.push_back(uncompressed(footer.schema[i].type,
                                   Reader(in.raw(footer.groups[0].chunks[i].size_bytes))));
    }
  }
  return seeds;
}

void run_range(std::string_view input) {
  const auto range = parse_range(input, 1000);
  CHECK(!range || (range->first <= range->end && range->end <= 1000), "a range leaves its file");
}

Seeds range_seeds() {
  return {"bytes=0-99", "bytes=500-", "bytes=-8"};
}

}  // namespace

std::vector<Decoder> table_targets() {
  return {{"parquet", run_parquet, parquet_seeds},
          {"parquet_pages", run_pages, page_seeds},
          {"range", run_range, range_seeds}};
}

}  // namespace patchcensus::fuzz
