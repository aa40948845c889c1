// libnats gathers a message that spans several reads in a buffer, which natsParser_Destroy does not
// free. So a connection that breaks in the middle of a chunk loses that chunk's 128 KiB. Its public
// interface offers no way to reach the buffer.
extern "C" const char* __lsan_default_suppressions() {
  return "leak:natsBuf_Create";
}
