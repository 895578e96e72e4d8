//! Empty. A package can turn on a feature for its own tests only by depending on its own library.
