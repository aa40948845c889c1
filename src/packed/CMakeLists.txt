add_layer(packed store index TBB::tbb)
