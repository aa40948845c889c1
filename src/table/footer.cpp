// The numbers of fields and of enumerations are those of parquet.thrift. Each function is named
// after the struct that it writes or reads.
#include "table/footer.h"

#include "base/json.h"
#include "table/page.h"
#include "table/thrift.h"

namespace patchcensus {
namespace {

enum class PhysicalType { int32 = 1, int64 = 2, real = 5, byte_array = 6 };
constexpr int required = 0;
constexpr int optional = 1;
constexpr int utf8 = 0;
constexpr int zstd_codec = 6;

constexpr size_t max_columns = 1024;

PhysicalType physical_type_of(ColumnType type) {
  if (type == ColumnType::int32) return PhysicalType::int32;
  if (type == ColumnType::int64) return PhysicalType::int64;
  return type == ColumnType::real ? PhysicalType::real : PhysicalType::byte_array;
}

// Bytes are points unless the footer goes on to say that they are text or polygons.
ColumnType column_type_of(PhysicalType type) {
  if (type == PhysicalType::int32) return ColumnType::int32;
  if (type == PhysicalType::int64) return ColumnType::int64;
  return type == PhysicalType::real ? ColumnType::real : ColumnType::point;
}

void no_fields(ThriftWriter& /*out*/) {}

void write_schema_element(ThriftWriter& out, const TableColumn& column) {
  out.i32(1, physical_type_of(column.type));
  out.i32(3, column.type == ColumnType::real ? optional : required);
  out.binary(4, column.name);
  if (column.type != ColumnType::text) return;
  out.i32(6, utf8);
  out.structure(10, [](ThriftWriter& logical_type) { logical_type.structure(1, no_fields); });
}

void write_statistics(ThriftWriter& out, const ChunkInfo& chunk) {
  out.i64(3, chunk.nulls);
  if (chunk.most.empty()) return;
  out.binary(5, chunk.most);
  out.binary(6, chunk.least);
}

void write_column_meta_data(ThriftWriter& out, const TableColumn& column, const ChunkInfo& chunk,
                            uint64_t rows, uint64_t offset) {
  std::vector encodings{PageEncoding::plain, PageEncoding::rle};
  if (chunk.dictionary_bytes > 0) encodings.push_back(PageEncoding::rle_dictionary);
  if (column.encoding == ColumnEncoding::delta)
    encodings.push_back(PageEncoding::delta_binary_packed);
  out.i32(1, physical_type_of(column.type));
  Writer& items = out.list(2, ThriftType::i32, encodings.size());
  for (const PageEncoding encoding : encodings) items.signed_number(static_cast<int>(encoding));
  out.list(3, ThriftType::binary, 1).text(column.name);
  out.i32(4, zstd_codec);
  out.i64(5, rows);
  out.i64(6, chunk.uncompressed_bytes);
  out.i64(7, chunk.size_bytes);
  out.i64(9, offset + chunk.dictionary_bytes);
  if (chunk.dictionary_bytes > 0) out.i64(11, offset);
  out.structure(12, [&](ThriftWriter& statistics) { write_statistics(statistics, chunk); });
}

// Moves `offset` past the group.
void write_row_group(ThriftWriter& out, const TableSchema& schema, const RowGroupInfo& group,
                     uint64_t& offset) {
  const uint64_t start = offset;
  uint64_t uncompressed_bytes = 0;
  out.structures(1, schema.size(), [&](ThriftWriter& column_chunk, size_t i) {
    column_chunk.i64(2, 0);  // file_offset is required, but deprecated.
    column_chunk.structure(3, [&](ThriftWriter& meta_data) {
      write_column_meta_data(meta_data, schema[i], group.chunks[i], group.rows, offset);
    });
    offset += group.chunks[i].size_bytes;
    uncompressed_bytes += group.chunks[i].uncompressed_bytes;
  });
  out.i64(2, uncompressed_bytes);
  out.i64(3, group.rows);
  out.i64(5, start);
  out.i64(6, offset - start);
}

void write_file_meta_data(ThriftWriter& out, const ParquetFooter& footer) {
  const TableSchema& schema = footer.schema;
  out.i32(1, 2);  // The version of the format.
  out.structures(2, 1 + schema.size(), [&](ThriftWriter& element, size_t i) {
    if (i > 0) return write_schema_element(element, schema[i - 1]);
    element.binary(4, "schema");  // The root, whose children the columns are.
    element.i32(5, schema.size());
  });
  uint64_t rows = 0;
  for (const RowGroupInfo& group : footer.groups) rows += group.rows;
  out.i64(3, rows);
  uint64_t offset = parquet_magic.size();
  out.structures(4, footer.groups.size(), [&](ThriftWriter& group, size_t i) {
    write_row_group(group, schema, footer.groups[i], offset);
  });
  auto entry = footer.metadata.begin();
  out.structures(5, footer.metadata.size(), [&](ThriftWriter& key_value, size_t /*i*/) {
    key_value.binary(1, entry->first);
    key_value.binary(2, entry++->second);
  });
  out.binary(6, "patchcensus");
  // Without these column orders, readers would have to ignore the statistics.
  out.structures(7, schema.size(),
                 [](ThriftWriter& order, size_t) { order.structure(1, no_fields); });
}

void read_schema_element(ThriftField& field, TableColumn& column) {
  if (field.id() == 1) column.type = column_type_of(static_cast<PhysicalType>(field.count()));
  if (field.id() == 4) column.name = field.binary();
  if (field.id() == 6 && field.count() == utf8) column.type = ColumnType::text;
}

void read_column_chunk(ThriftField& field, ChunkInfo& chunk) {
  if (field.id() != 3) return;
  field.structure([&](ThriftField& meta_data) {
    if (meta_data.id() == 6) chunk.uncompressed_bytes = meta_data.count();
    if (meta_data.id() == 7) chunk.size_bytes = meta_data.count();
  });
}

void read_row_group(ThriftField& field, RowGroupInfo& group) {
  if (field.id() == 3) group.rows = field.count();
  if (field.id() != 1) return;
  field.structures([&] { group.chunks.emplace_back(); },
                   [&](ThriftField& inner) { read_column_chunk(inner, group.chunks.back()); });
}

void read_file_meta_data(ThriftField& field, ParquetFooter& footer) {
  if (field.id() == 2) {
    field.structures([&] { footer.schema.emplace_back(); },
                     [&](ThriftField& inner) { read_schema_element(inner, footer.schema.back()); });
    if (!footer.schema.empty()) footer.schema.erase(footer.schema.begin());  // The root.
  } else if (field.id() == 4) {
    field.structures([&] { footer.groups.emplace_back(); },
                     [&](ThriftField& inner) { read_row_group(inner, footer.groups.back()); });
  } else if (field.id() == 5) {
    std::string key;
    field.structures([] {},
                     [&](ThriftField& inner) {
                       if (inner.id() == 1) key = inner.binary();
                       if (inner.id() == 2) footer.metadata[key] = inner.binary();
                     });
  }
}

// Only GeoParquet's metadata says so.
bool has_polygons(const ParquetFooter& footer) {
  const auto geo = footer.metadata.find("geo");
  if (geo == footer.metadata.end() || footer.schema.back().type != ColumnType::point) return false;
  const Json json = Json::parse(geo->second, nullptr, false);
  const Json::json_pointer type("/columns/geometry/geometry_types/0");
  return json.contains(type) && json.at(type) == "MultiPolygon";
}

}  // namespace

uint64_t RowGroupInfo::size_bytes() const {
  uint64_t total = 0;
  for (const ChunkInfo& chunk : chunks) total += chunk.size_bytes;
  return total;
}

std::string encode_footer(const ParquetFooter& footer) {
  Writer out;
  ThriftWriter::write_struct(out, [&](ThriftWriter& file) { write_file_meta_data(file, footer); });
  out.fixed(static_cast<uint32_t>(out.size()));
  out.raw(parquet_magic);
  return out.take();
}

Result<uint64_t> footer_bytes(std::string_view tail) {
  if (tail.size() < parquet_tail_bytes || !tail.ends_with(parquet_magic)) {
    return fail(Problem::damaged, "does not end as a Parquet file does");
  }
  return parquet_tail_bytes +
         Reader(tail.substr(tail.size() - parquet_tail_bytes)).fixed<uint32_t>();
}

Result<ParquetFooter> decode_footer(std::string_view bytes) {
  TRY_ASSIGN(const uint64_t size_bytes, footer_bytes(bytes));
  Reader in(bytes.substr(0, bytes.size() - parquet_tail_bytes));
  ParquetFooter footer;
  ThriftField::read_struct(in, [&](ThriftField& field) { read_file_meta_data(field, footer); });
  in.require(size_bytes == bytes.size() && !footer.schema.empty() &&
             footer.schema.size() <= max_columns);
  for (const RowGroupInfo& group : footer.groups) {
    in.require(group.chunks.size() == footer.schema.size() && group.rows <= max_row_group_rows);
    for (const ChunkInfo& chunk : group.chunks) in.require(chunk.size_bytes <= INT32_MAX);
  }
  if (!in.finished()) return fail(Problem::damaged, "has a malformed footer");
  if (has_polygons(footer)) footer.schema.back().type = ColumnType::polygons;
  return footer;
}

}  // namespace patchcensus
