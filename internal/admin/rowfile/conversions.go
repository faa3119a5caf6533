package rowfile

import "fmt"

// The commands that errors print for files that import cannot read. The user replaces the upper-case names.
const (
	// Only PyArrow reads Hadoop's LZ4, and only DuckDB reads its own overflowing 32-bit deltas.
	pyArrowRewriteFormat = `python -c "import pyarrow.parquet as pq; pq.write_table(pq.read_table('OLD.parquet'%s), 'NEW.parquet')"`
	duckDBRewriteCommand = `duckdb -c "COPY (FROM 'OLD.parquet') TO 'NEW.parquet'"`
	featherV1Command     = `python -c "import pyarrow.feather as f; f.write_feather(f.read_table('OLD.feather'), 'NEW.feather')"`
	// localTimeFormat takes the name of a partition column.
	localTimeFormat = `duckdb -c "SET TimeZone = 'ZONE'; COPY (FROM read_parquet('DIRECTORY/**/*.parquet', hive_types = {'%s': TIMESTAMPTZ})) TO 'NEW.parquet'"`

	// DuckDB's own choice of types would turn the key 1.10 into the number 1.1.
	delimitedTextConversion = `duckdb -c "COPY (FROM read_csv('OLD%s', header = true, all_varchar = true)) TO 'NEW.parquet'", ` +
		`which keeps every column as text; for a numeric one, put SELECT * REPLACE (year::DOUBLE AS year) before FROM`
	hdf5Conversion = `python -c "import h5py, numpy as np; np.save('NEW.npy', h5py.File('OLD%s')['NAME'])", where NAME is the dataset of vectors`
)

// conversionsByExtension holds formats that take the extension.
var conversionsByExtension = map[string]string{
	".csv":   delimitedTextConversion,
	".tsv":   delimitedTextConversion,
	".fvecs": `python -c "import numpy as np; a = np.fromfile('OLD%s', 'int32'); np.save('NEW.npy', a.reshape(-1, a[0] + 1)[:, 1:].view('float32'))"`,
	".h5":    hdf5Conversion,
	".hdf5":  hdf5Conversion,
	".npz":   `python -c "import numpy as np; np.save('NEW.npy', np.load('OLD%s')['NAME'])", where NAME is the array of vectors`,
	// NumPy knows bfloat16 only after the import of ml_dtypes.
	".safetensors": `python -c "import ml_dtypes, numpy as np, safetensors.numpy as st; np.save('NEW.npy', st.load_file('OLD%s')['NAME'].astype('float32'))", ` +
		`where NAME is the tensor of vectors`,
}

// findInputType is findFileType, with a conversion command in the error for a common format that import does not read.
func findInputType(name string) (fileType, error) {
	t, err := findFileType(name)
	if conversion, exists := conversionsByExtension[t.extension]; exists {
		err = fmt.Errorf("%w; convert the file with %s", err, fmt.Sprintf(conversion, t.extension))
	}
	return t, err
}
