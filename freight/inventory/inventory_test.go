package inventory

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/galloway-freight/fencetx/freight"
	"golang.org/x/text/encoding/unicode"
)

var sites = []string{"site-01", "site-02"}

const cleanCSV = "kind,site,id,quantity\nvoyage,site-01,Göteborg 1,1200\nberth,site-02,B1,\naccount,site-02,007,0\n"

const cleanJSONLines = `{"kind":"voyage","site":"site-01","id":"Göteborg 1","quantity":1200}
{"kind":"berth","site":"site-02","id":"B1"}
{"kind":"account","site":"site-02","id":"007","quantity":0}
`

var expectedItems = []freight.Item{
	{Kind: freight.KindVoyage, Site: "site-01", ID: "Göteborg 1", Quantity: 1200},
	{Kind: freight.KindBerth, Site: "site-02", ID: "B1"},
	{Kind: freight.KindAccount, Site: "site-02", ID: "007"},
}

func TestReadAcceptsVariants(t *testing.T) {
	utf16CSV, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanCSV)
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"clean CSV":                 cleanCSV,
		"byte order mark":           "\ufeff" + cleanCSV,
		"UTF-16":                    utf16CSV,
		"CRLF":                      strings.ReplaceAll(cleanCSV, "\n", "\r\n"),
		"CR":                        strings.ReplaceAll(cleanCSV, "\n", "\r"),
		"no final line feed":        strings.TrimSpace(cleanCSV),
		"semicolons":                strings.ReplaceAll(cleanCSV, ",", ";"),
		"separator hint":            "sep=;\n" + strings.ReplaceAll(cleanCSV, ",", ";"),
		"tabs":                      strings.ReplaceAll(cleanCSV, ",", "\t"),
		"spaces":                    strings.ReplaceAll(cleanCSV, ",", " , "),
		"header case":               strings.Replace(cleanCSV, "kind,site,id,quantity", ` Kind,"SITE",ID ,Quantity`, 1),
		"value case":                strings.Replace(cleanCSV, "voyage,site-01", "Voyage,SITE-01", 1),
		"empty rows":                "\n" + strings.ReplaceAll(cleanCSV, "\n", "\n,,,\n\n  \n"),
		"title rows":                "Inventory of \"Galloway\", 2027,,\n\n" + cleanCSV,
		"trailing separators":       strings.ReplaceAll(cleanCSV, "\n", ",,\n"),
		"short berth row":           strings.Replace(cleanCSV, "B1,", "B1", 1),
		"berth with a quantity":     strings.Replace(cleanCSV, "B1,", "B1,1", 1),
		"zero fraction":             strings.Replace(cleanCSV, "1200", `"1200,00"`, 1),
		"identical duplicate":       cleanCSV + "voyage,site-01,Göteborg 1,1200\n",
		"other columns":             "note,quantity,id,site,kind\n\"a,\nb\",1200,Göteborg 1,site-01,voyage\n,,B1,site-02,berth\n,0,007,site-02,account\n",
		"wrapped last header cell":  strings.Replace(cleanCSV, "quantity", "quantity,\"Notes\n(optional)\"", 1),
		"wrapped first header cell": "\"Ref\nNo.\"," + strings.ReplaceAll(cleanCSV, "\n", "\r\n,"),
		"wrapped title above CR":    "\"Inventory\nJanuary\",,,\r" + strings.ReplaceAll(cleanCSV, "\n", "\r"),
		"title with LF above CR":    "Slots of 20\"\n" + strings.ReplaceAll(cleanCSV, "\n", "\r"),
		"header with LF above CR":   strings.Replace(strings.ReplaceAll(cleanCSV, "\n", "\r"), "\r", "\n", 1),
		"separator after a row":     strings.Replace(cleanCSV, "1200", "1200,", 1),
		"JSON with mixed line ends": "\n" + strings.ReplaceAll(cleanJSONLines, "\n", "\r"),
		"clean JSON Lines":          cleanJSONLines,
		"JSON from Windows":         "\ufeff\r\n" + strings.ReplaceAll(cleanJSONLines, "\n", "\r\n\r\n"),
		"JSON quoted quantity":      strings.Replace(cleanJSONLines, `"quantity":1200`, `"Quantity":"1200"`, 1),
		"JSON null quantity":        strings.Replace(cleanJSONLines, `"B1"`, `"B1","quantity":null`, 1),
	} {
		if items, err := Read(strings.NewReader(content), sites); err != nil || !slices.Equal(items, expectedItems) {
			t.Errorf("%s: read %v with error %v, expected %v", name, items, err, expectedItems)
		}
	}
}

func TestReadKeepsNumericColumnsAndQuotedLineEnds(t *testing.T) {
	expected := []freight.Item{{Kind: freight.KindVoyage, Site: "site-01", ID: "V1", Quantity: 5}, {Kind: freight.KindBerth, Site: "site-01", ID: "B\r1"}}
	for _, content := range []string{
		"kind,site,id,quantity,price\nvoyage,site-01,V1,\"5\",200\nberth,site-01,\"B\r1\",,\n",
		"kind,site,id,quantity,price\n\r\nvoyage,site-01,V1,5,\"200\"\nberth,site-01,\"B\r1\",,\n",
		"kind,site,id,quantity,price\nvoyage, site-01, V1, 5, 2000\nberth,site-01,\"B\r1\",,\n",
		"kind,site,id,quantity,price\nvoyage,site-01,V1,5,2000\nberth,site-01,\"B\r1\",,\n",
		"kind,site,id,quantity,note\nvoyage,site-01,V1,5,\"200 TEU\"\nberth,site-01,\"B\r1\",,late\n",
		"kind,site,id,quantity,type\nvoyage,site-01,V1,5,40HC\nberth,site-01,\"B\r1\",,\n",
		"kind,site,id,quantity,feet\nvoyage,site-01,V1,5,40\nberth,site-01,\"B\r1\",,\n",
		"kind,site,id,quantity,date\nvoyage,site-01,V1,5,3 March\nberth,site-01,\"B\r1\",,\n",
		"kind;site;id;quantity;price\nvoyage;site-01;V1;5;200\nberth;site-01;\"B\r1\";;\n",
		"kind,site,id,price,quantity\nvoyage,site-01,V1,200,5\nberth,site-01,\"B\r1\",,\n",
		"kind,site,quantity,price,id\nvoyage,site-01,5,2000,V1\nberth,site-01,,,\"B\r1\"\n",
		"id,quantity,price,kind,site,note\nV1,5,2000,voyage,site-01,late\n\"B\r1\",,,berth,site-01,\n",
		"kind,site,id,quantity,metres\nvoyage,site-01,V1,5,\nberth,site-01,\"B\r1\",1,350\n",
	} {
		if items, err := Read(strings.NewReader(content), sites); err != nil || !slices.Equal(items, expected) {
			t.Errorf("%q: read %v with error %v, expected %v", content, items, err, expected)
		}
	}
}

func TestReadRefusesDigitGroupBeforeAnyColumn(t *testing.T) {
	for _, content := range []string{
		"kind,site,id,quantity,price\nvoyage,site-01,V1,5,200\nberth,site-01,\"B\r1\",,350\n",
		"kind,site,id,quantity,price\nvoyage,site-01,V1,5,200\nberth,site-01,\"B\r1\",,\nvoyage,site-01,V1,5,95.50\n",
		"kind,site,id,quantity,price,note\nvoyage,site-01,V1,5,200,\nberth,site-01,\"B\r1\",,,\n",
		"kind,site,id,quantity,plugs,note\nvoyage,site-01,V1,5,200,\nberth,site-01,\"B\r1\",,n/a,\n",
		"kind,site,id,quantity,capacity\nvoyage,site-01,V1,5,200 TEU\nberth,site-01,\"B\r1\",,unknown\n",
		"kind,site,id,quantity,note\nvoyage,site-01,V1,5,200 reefers\nberth,site-01,\"B\r1\",,late\n",
		"kind,site,id,quantity,note\nvoyage,site-01,V1,5,200 TEU\nberth,site-01,\"B\r1\",,8000 TEU\n",
		"kind,site,id,quantity,note number,owner\nvoyage,site-01,V1,5,200,\nberth,site-01,\"B\r1\",,,\n",
		"kind,site,id,quantity,vessel,owner\nvoyage,site-01,V,1,20,000\n",
		"kind,site,id,quantity,price\nvoyage, site-01, V1, 5, 200\nberth,site-01,\"B\r1\",,\n",
		"kind,site,quantity,price,id\nvoyage,site-01,5,200,V1\nberth,site-01,,,\"B\r1\"\n",
		"id,quantity,price,kind,site,note\nV1,5,200,voyage,site-01,late\n\"B\r1\",,,berth,site-01,\n",
		"kind,site,id,quantity,note\nvoyage,site-01,V,1 ,200\n",
		"kind,site,id,quantity,note,owner\nvoyage,site-01,V,1,\u00a020, 000\n",
		"kind,site,quantity,id\nvoyage,site-01,1,200\n",
		"kind,site,id,quantity,vessel,owner\nvoyage,site-01,V,1,200,\nvoyage,site-01,W,500,Aurora,port\n",
		"kind,site,id,quantity,vessel\nvoyage,site-01,V,1,200pcs\nvoyage,site-01,W,500\n",
		"kind,site,id,quantity,vessel\nvoyage,site-01,V,1,200 TEU\nvoyage,site-01,W,500,Aurora\n",
	} {
		items, err := Read(strings.NewReader(content), sites)
		if items != nil || err == nil || !strings.Contains(err.Error(), "may be one quantity or two values") {
			t.Errorf("%q: read %v with error %v, expected a refusal of the ambiguous row", content, items, err)
		}
	}
}

func TestReadRefusesUnitSpellingsBesideShorterRow(t *testing.T) {
	for cells, isRefused := range map[string]bool{
		"1,200TEU": true, "1,200\u00a0TEU": true, "1,200  boxes": true, "1,200 free slots": true, "1,200€": true, "12,50 EUR": true,
		"5,123E": true, "12,50kr": true, "5,40 TEU": true, "5,2027-03-01": false, "5,Aurora 200": false,
		`1200,"20 EUR"`: false, `1200, "200 reefer containers"`: false, `"1200",100 extra slots`: false, `5,"200"`: false,
	} {
		items, err := Read(strings.NewReader("kind,site,id,quantity,other\nvoyage,site-01,V,"+cells+"\nvoyage,site-01,W,5\n"), sites)
		if (err != nil) != isRefused {
			t.Errorf("%q: read %v with error %v, expected isRefused=%t", cells, items, err, isRefused)
		}
	}
}

func TestReadNamesLineAndCause(t *testing.T) {
	for _, test := range []struct {
		content       string
		expectedLine  int
		expectedCause string
	}{
		{"", 1, "CSV header"},
		{"voyage,site-01,V1,5\n", 1, "CSV header"},
		{"title\nkind,site,id,quantity,Quantity\n", 2, `"quantity" twice`},
		{"kind,site,id\nvoyage,site-01,V1\n", 2, "quantity is missing"},
		{"title\n\n" + cleanCSV + "\nship,site-01,V1,5\n", 8, `kind "ship"`},
		{cleanCSV + "voyage,site-99,V1,5\n", 5, `site "site-99"`},
		{cleanCSV + "voyage,site-01,,5\n", 5, "id is empty"},
		{cleanCSV + "voyage,site-01,V\xf6,5\n", 5, "not valid UTF-8"},
		{cleanCSV + "voyage,site-01,V1,-5\n", 5, "quantity -5"},
		{cleanCSV + "voyage,site-01,V1,1.000\n", 5, `quantity "1.000"`},
		{cleanCSV + "voyage,site-01,V1,2.5\n", 5, `quantity "2.5"`},
		{cleanCSV + "voyage,site-01,V1,1,000\n", 5, "5 values"},
		{"kind,site,id,quantity,note\nvoyage,site-01,V1,1,200,\n", 2, "6 values"},
		{"kind,site,quantity,id,note\nvoyage,site-01,1,200,V1,\n", 2, "6 values"},
		{"kind,site,id,quantity,note\nvoyage,site-01,V1,1,200\nvoyage,site-01,V2,800\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note,,\nvoyage,site-01,V2,800,\nvoyage,site-01,V1,1,200,\n", 3, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note\naccount,site-01,A,1,200.50\nvoyage,site-01,V,5\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note\naccount,site-01,A,+1,200\nvoyage,site-01,V,5\n", 2, `"+1,200" may be one quantity`},
		{"kind,site,id,quantity,note\naccount,site-01,A,1200,50\nvoyage,site-01,V,5\n", 2, `"1200,50" may be one quantity`},
		{"kind,site,id,quantity,note,owner\nvoyage,site-01,V,1,200\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note\nvoyage,site-01,V,1,200\nvoyage,site-01,W,5,late\n", 2, `"1,200" may be one quantity`},
		{"title\rkind,site,id,quantity,note\r\rvoyage,site-01,\"V\n1\",1,200\rberth,site-01,B,,", 4, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note\naccount,site-01,A,1234,567\n", 2, `"1234,567" may be one quantity`},
		{"kind,site,id,quantity,note\naccount,site-01,A,1234,567\nvoyage,site-01,W,5,6\nvoyage,site-01,V,5\n", 2, `"1234,567" may be one quantity`},
		{"kind,site,id,quantity,note\naccount,site-01,A,1,200.00\naccount,site-01,B,2,500.00\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note\nvoyage,site-01,V,1, 200\nvoyage,site-01,W,5\n", 2, `"1, 200" may be one quantity`},
		{"kind,site,quantity,id,note\nvoyage,site-01,1,200,V\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note\nvoyage,site-01,V,1,200 TEU\nvoyage,site-01,W,5\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note,owner\nvoyage,site-01,V,1,200,\nvoyage,site-01,W,500,late,port\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,note\nvoyage,site-01,V,1,200 TEU\nvoyage,site-01,W,500,late\n", 2, `"1,200" may be one quantity`},
		{"kind,site,id,quantity,Comments (optional),owner\naccount,site-01,A,12,500.00 EUR,\n", 2, `"12,500" may be one quantity`},
		{cleanCSV + "berth,site-01,Terminal,2,\n", 5, "5 values"},
		{cleanCSV + "berth,site-01,Terminal 1, North\n", 5, `quantity "North"`},
		{"\r\ntitle\r\nkind,site,id,quantity,\"a\nb\"\r\nship,site-01,V1,5\r\n", 5, `kind "ship"`},
		{cleanJSONLines + `{"kind":"voyage","site":"site-01","id":"V1","quantity":5,"Quantity":7}`, 4, "occurs twice"},
		{cleanJSONLines + `{"kind":"berth","site":"site-01","id":"B\ud83d"}`, 4, "lone surrogate"},
		{cleanCSV + "voyage,site-01,V1,9223372036854775808\n", 5, "64-bit integer"},
		{cleanCSV + "voyage,site-01,\"V1,5\nberth,site-01,B2\n", 5, "quote"},
		{cleanCSV + "voyage,site-01,Göteborg 1,7\n", 5, "quantity 1200 on line 2"},
		{cleanJSONLines + `{"kind":"voyage","site":"site-01"`, 4, "JSON object"},
		{cleanJSONLines + `{"kind":"voyage","site":"site-01","id":"V1","quantity":true}`, 4, "bool"},
		{cleanJSONLines + `{"kind":"voyage","site":"site-01","id":"V1","quantiy":5}`, 4, "quantity is missing"},
		{cleanJSONLines + "{\"kind\":\"berth\",\"site\":\"site-01\",\"id\":\"B\xf6\"}", 4, "not valid UTF-8"},
		{cleanJSONLines + strings.Repeat(" ", MaxLineBytes), 4, "longer than"},
	} {
		items, err := Read(strings.NewReader(test.content), sites)
		lineErr, isLineErr := errors.AsType[*LineError](err)
		if items != nil || !isLineErr || lineErr.Line != test.expectedLine || !strings.Contains(err.Error(), test.expectedCause) {
			t.Errorf("read %v with error %v, expected no item and line %d with %q", items, err, test.expectedLine, test.expectedCause)
		}
	}
}

func TestReadReturnsNothingAfterReadError(t *testing.T) {
	expectedErr := errors.New("disk failure")
	for _, content := range []string{cleanCSV, cleanJSONLines} {
		padding := strings.Repeat("\n", 2*MaxLineBytes)
		items, err := Read(io.MultiReader(strings.NewReader(content+padding), iotest.ErrReader(expectedErr)), sites)
		if items != nil || !errors.Is(err, expectedErr) {
			t.Errorf("read %v with error %v, expected no item and %v", items, err, expectedErr)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(cleanCSV)
	f.Add(cleanJSONLines)
	f.Fuzz(func(t *testing.T, content string) {
		items, err := Read(strings.NewReader(content), sites)
		if _, isLineErr := errors.AsType[*LineError](err); err != nil && (!isLineErr || items != nil) {
			t.Fatalf("read %v with error %v, expected no item and a LineError", items, err)
		}
		for _, item := range items {
			if err := item.Validate(); err != nil || !slices.Contains(sites, item.Site) {
				t.Fatalf("read the invalid item %+v: %v", item, err)
			}
		}
	})
}
