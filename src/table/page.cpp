#include "table/page.h"

#include "base/compression.h"
#include "table/thrift.h"

namespace patchcensus {
namespace {

// The largest page holds one outline of 116 MB, after a megabyte of others.
constexpr size_t max_page_bytes = 128 << 20;

// The ids of PageHeader's fields. The two inner headers begin with the same two fields.
enum { type_id = 1, body_bytes_id = 2, compressed_bytes_id = 3, data_id = 5, dictionary_id = 7 };
enum { values_id = 1, encoding_id = 2, definition_encoding_id = 3, repetition_encoding_id = 4 };

// Searching for repeats takes most of zstd's time, and gains little on indexes and packed deltas.
// So these use a level that hardly searches. Indexes still need the Huffman coding of single bytes,
// which such levels leave out unless it is asked for.
Compressor& compressor_for(PageEncoding encoding) {
  constexpr int hardly_searching = -200;
  constexpr auto literal_compression_mode = ZSTD_c_experimentalParam5;
  thread_local Compressor for_values(1, {{ZSTD_c_checksumFlag, 1}});
  thread_local Compressor for_deltas(hardly_searching, {{ZSTD_c_checksumFlag, 1}});
  thread_local Compressor for_indexes(hardly_searching,
                                      {{ZSTD_c_checksumFlag, 1}, {literal_compression_mode, 1}});
  if (encoding == PageEncoding::rle_dictionary) return for_indexes;
  return encoding == PageEncoding::delta_binary_packed ? for_deltas : for_values;
}

}  // namespace

size_t write_page(Writer& out, const ParquetPage& page) {
  const std::string_view compressed =
      compressor_for(page.encoding).compress(page.body.data(), page.body.size());
  const size_t before = out.size();
  ThriftWriter::write_struct(out, [&](ThriftWriter& header) {
    header.i32(type_id, page.type);
    header.i32(body_bytes_id, page.body.size());
    header.i32(compressed_bytes_id, compressed.size());
    header.structure(page.type == PageType::data ? data_id : dictionary_id,
                     [&](ThriftWriter& inner) {
                       inner.i32(values_id, page.values);
                       inner.i32(encoding_id, page.encoding);
                       if (page.type != PageType::data) return;
                       inner.i32(definition_encoding_id, PageEncoding::rle);
                       inner.i32(repetition_encoding_id, PageEncoding::rle);
                     });
  });
  const size_t header_bytes = out.size() - before;
  out.raw(compressed);
  return header_bytes + page.body.size();
}

ParquetPage read_page(Reader& in, std::string& buffer) {
  ParquetPage page;
  size_t body_bytes = 0;
  size_t compressed_bytes = 0;
  ThriftField::read_struct(in, [&](ThriftField& field) {
    if (field.id() == type_id) page.type = static_cast<PageType>(field.count());
    if (field.id() == body_bytes_id) body_bytes = field.count();
    if (field.id() == compressed_bytes_id) compressed_bytes = field.count();
    if (field.id() != data_id && field.id() != dictionary_id) return;
    field.structure([&](ThriftField& inner) {
      if (inner.id() == values_id) page.values = inner.count();
      if (inner.id() == encoding_id) page.encoding = static_cast<PageEncoding>(inner.count());
    });
  });
  const std::string_view compressed = in.raw(compressed_bytes);
  if (!in.require(in.ok() && body_bytes <= max_page_bytes &&
                  ZSTD_getFrameContentSize(compressed.data(), compressed.size()) == body_bytes)) {
    return {};
  }
  buffer.resize(std::max(buffer.size(), body_bytes));
  if (!in.require(decompress(compressed, buffer.data(), body_bytes))) return {};
  page.body = {buffer.data(), body_bytes};
  return page;
}

}  // namespace patchcensus
